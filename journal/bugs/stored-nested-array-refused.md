# A stored nested array was refused after the upgrade

Found by reading, as a regression of [an unreleased fix](nested-array-stored-as-text.md). A view of 0.3.0 with an array inside `ARRAY[...]::text[]` got `0A000`.
So did every statement on a table with an index on `ARRAY[string_to_array(code, ',')]::text[]::text`.

**Cause.** [The upgrade](upgrade-changes-indexed-values.md) wrote the formerly implicit cast only in tables, and only where the syntax shows an array.

**Fix.** Each element that can be an array gets the cast to the element type, in views too. The constructor applies that cast anyway, so a scalar keeps its value.

**Failed attempt.** Casting every computed element dropped the length of a `char(n)`, so that a query no longer matched its index.

**Cost.** The definitions of such old objects print redundant casts. An old view with `ARRAY` is parsed once more when it is decoded.

**Tests.** `arrayFromAFunctionKeepsItsValueAsText`, `nestedArrayOfAViewKeepsItsValueAsText` and `arrayOfScalarsKeepsItsIndex` in `ChangedExpressionUpgradeTest`.
