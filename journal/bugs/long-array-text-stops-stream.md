# A row with a long text form stopped a stream, or ended the node

**Found by** an independent tester (a model).

**How it showed.** A committed array of 500,000 UUIDs ended every text stream with `54000`. A row of 200 KB, whose `numeric` arrays have 640
MB of text, ended each node that its consumer tried with `OutOfMemoryError`.

**Cause.** The stream formatted whole values under the limit for SQL values, and kept all of a row's text, while its reservation depends on
the logged size.

**Fix.** The text of a long array or `numeric` is measured in pieces of 32 KiB, and formatted again while it is sent, which doubles its
processor time. A message of 1 GiB, which is PostgreSQL's limit too, gets `54000`.

**Tests.** `PublisherTest.deliversAnArrayWhoseTextExceedsTheLimitOfValues`.
