# Only 300 enum labels fitted beside one

Found by an independent tester (a model). Repeated `ADD VALUE ... BEFORE 'z'` got `54000` after about 300 labels.

**Cause.** Rows store a label's rank. Each new label took a sixteenth of the remaining gap, which so shrank exponentially.

**Fix.** The step is the gap divided by the number of labels, so the gap lasts for the limit of 10,000.

**Cost.** Less room remains between two labels that were added like that. Arbitrary insertions between two neighbors still end with `54000`, and
a gap that an earlier release has used up stays so. Rejected: renumbering, which would rewrite every table with the type.

**Test.** `PostgresDifferentialTest.scenarioMatchesPostgres` adds 1,000 labels.
