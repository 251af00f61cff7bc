# `--never-vote` made a node vote if its options file also had it

**Found by.** An independent tester (a model).

**How it showed.** Replicas with `never-vote=true` in their file and `--never-vote` on the command line became voters. Terminating them then stopped
all commits. `--bootstrap`, `--insecure` and `--once` were inverted likewise.

**Cause.** picocli sets a flag that it finds to the opposite of its default, and `OptionDefaults` supplies the file's or the environment's value as
that default.

**Fix.** Every flag has the fallback value `true`.

**Cost.** None.

**Test.** `StartOptionsTest.flagStaysSetIfTheFileSetsItToo`, which also checks the flags of all commands
