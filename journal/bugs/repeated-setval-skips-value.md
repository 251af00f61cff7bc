# A repeated `setval` skipped its value

**Found by.** An independent tester (a model). No release had it.

**How it showed.** After `nextval` and twice `setval(s, 100, false)`, the next value was 101.

**Cause.** The second call counts as [an advance](second-setval-ignored.md), which never moves below the counter's last value. That value counted as used although the counter had handed out none.

**Fix.** The first value of an untouched counter stays unused.

**Cost.** None.

**Test.** `SequenceTest.repeatedSetvalLeavesItsValueUnused`.
