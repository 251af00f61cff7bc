# Debezium reported NULL as the string "(NULL)"

**Found by** an independent tester (a model).

**How it showed.** In a text column with `DEFAULT NULL`, every null of the snapshot and the stream became `"(NULL)"`.

**Cause.** The catalogs showed the default as `(NULL)`. Debezium takes that text for a value, and its converter substitutes a column's
default for null.

**Fix.** The catalogs show no default for a null constant, with or without casts.

**Tests.** `PublisherTest.defaultNullIsNoDefault`.
