# A `setval` just before an unused start was ignored

**Found by.** An independent tester (a model). No release had it.

**How it showed.** With `INCREMENT 5`, after `nextval`, `setval(s, 101, false)` and `setval(s, 100)`, the next value was 101 instead of 105.

**Cause.** The second call counted as [an advance](second-setval-ignored.md) from 100, but was then limited to 101, which nobody had used. An increment of 1 hid the difference.

**Fix.** Both comparisons take their bound from one function.

**Cost.** None.

**Test.** `SequenceTest.secondSetvalCanUseTheValueBeforeAnUnusedFirstOne`.
