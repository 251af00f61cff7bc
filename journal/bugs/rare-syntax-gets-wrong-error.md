# Three rare forms got the wrong error, or none

Found by an independent tester (a model). `'1'::unknown` got `42704`, and `VARIADIC ARRAY[]::text[]` in `jsonb_extract_path` got `42601`, although PostgreSQL accepts both.
The malformed `ON CONFLICT (name pg_catalog.)` was accepted.

**Cause.** `unknown` was looked up as an enum. The path was read only as a nonempty list. An operator class was optional even after its schema.

**Fix.** The first two get `0A000`, since the manual promises neither, and the third gets `42601`. An enum that is named `unknown` still resolves.

**Test.** `RareSyntaxTest`.
