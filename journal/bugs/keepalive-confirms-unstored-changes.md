# A keepalive made psycopg2 and pgjdbc confirm changes that their application had not stored

**Found by** an independent tester (a model), with both drivers and their default settings.

**How it showed.** A consumer that stores its changes in batches crashed after a large transaction. Its next connection began at that
transaction, without about 110 orders before it and without an error.

**Cause.** Both drivers confirm a keepalive's LSN if the application has confirmed the LSN of the last data message. A staged row has the
LSN of its chunk, which can precede a commit that was confirmed long ago. The stream sent a keepalive with its latest complete position
every 50 ms, also among such rows.

**Fix.** Between `Begin` and `Commit`, a keepalive carries the position that the consumer itself has confirmed. It still answers requests
and checks for silence. Other LSNs for staged rows were no option, because consumers store them.

**Test.** `FeedConfirmationTest.keepaliveAmongStagedRowsDoesNotPassTheConfirmedLsn`.
