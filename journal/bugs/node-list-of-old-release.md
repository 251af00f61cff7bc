# `node list` printed a stack trace for a node of 0.1.0

**Found by** an independent tester (a model).

**How it showed.** Before an upgrade, the new command failed with a `NullPointerException`.

**Cause.** The status of 0.1.0 has no `version`, `copyLimit`, `voteRestriction` or `problems`, so they were read as null.

**Fix.** The records' constructors supply empty values.

**Test.** `NodeCommandTest.listsANodeWithoutTheFieldsThatLaterReleasesAdded`.
