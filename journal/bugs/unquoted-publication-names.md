# START_REPLICATION refused unquoted publication names

**Found by** an independent tester (a model).

**How it showed.** A name that is no SQL identifier, such as `1-sale`, gave a syntax error in `publication_names`. PostgreSQL accepts it.

**Cause.** The option was parsed with the lexer of SQL.

**Fix.** It is parsed as an identifier list, like `search_path`.

**Tests.** `PublisherTest.publicationNamesNeedNoQuotes`.
