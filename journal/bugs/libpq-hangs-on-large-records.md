# psycopg 3 hung on a reply above 8 KiB over TLS

**Found by.** An independent tester (a model).

**How it showed.** Three of four clients with wide rows hung within 90 s, with their transactions open.

**Cause.** The node sent TLS records of 16 KiB. libpq's asynchronous interface can read part of a record, leave the rest in OpenSSL, and then poll an
empty socket. PostgreSQL never sends more than 8 KiB in a record.

**Fix.** `TlsStream` encrypts at most 8 KiB for each record.

**Cost.** Twice as many records and writes for large results.

**Test.** `check_reply_sizes` in `check_psycopg.py`, which `ClientsTest` runs
