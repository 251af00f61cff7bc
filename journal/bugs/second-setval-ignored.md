# A second `setval` did not move a sequence back

Found by an independent tester (a model), as a regression of [the fix for repeated values](setval-below-other-nodes.md). After `nextval`, `setval(s, 1000, false)` and
`setval(s, 500, false)`, the next value was 1001 instead of 500.

**Cause.** After the first `setval`, the session's own value stayed that of its `nextval`, so 500 counted as an advance.

**Fix.** The session's own value is then the one just before the sequence's new start.

**Cost.** None.

**Test.** `SequenceTest.secondSetvalCanMoveBelowAnUnusedFirstOne`.
