# A stored `[[:^alpha:]]` failed every write

Found by reading the code, and reproduced with a check in a catalog entry of version 2: each insert got `2201B`.

**Cause.** 0.2.0 passed patterns to RE2, which has negated class names. The translator of 0.3.0 knows only PostgreSQL's names.

**Fix.** The translator accepts `[:^name:]` as the complement of the class.

**Cost.** New patterns can use it too, although PostgreSQL refuses it.

**Test.** `AsciiCaseUpgradeTest.indexesKeepTheirEntriesAndRegularExpressionsTheirClasses`.
