# Deliberate defects outside the product

## Problem

A checker that has never failed proves little, so seven defects could be switched on: two wrong handoffs, a skipped and a
repeated batch, an early read gate, no fsync and no recovery gate. Release 0.1.0 read the switch from a system property,
without a log line, and four product modules carried its branches, one of them on every applied mutation.

## Options

| Option | Result |
|---|---|
| Keep the switch, and log a warning | A release could still lose data by a typo in a unit file. |
| Decorators of `Store`, `ChangeLog` or `Disk` | Type-checked. But only the fsync defect lies on an interface. The others remove a rule inside a class, and the product would have needed a seam for each, also to inject it into a real process. |
| Bytecode advice on named methods | Needs a library, and each rule as a method of its own. The handoff defects add state to three classes. |
| Edit copies of the sources, and compile them in the test | Chosen. It expresses any defect in a line or a few, and needs only the JDK. |

`Defect` lists the edits. `DefectiveBuild` applies them, compiles the edited files in one or two seconds, and offers the
classes through a class loader (`@WithDefect`, `bin/simulate`) or a Java agent (process tests). `ReleaseContentsTest`
searches the release's jars for the test packages, the property and each defect's name; the jars of 0.1.0 contain the last two.

## Cost

The compiler does not see an edit, so a refactoring can orphan it. Matching ignores whitespace, finds a class by its
simple name, and requires exactly one match; `SourceEditTest` checks all edits in under a second. While the lifecycle,
the transfer, the applier and consensus were rewritten, at least three of the seven original defects needed a new edit.

## What went wrong

- Ratis loaded the project's classes by name through a cached loader, and failed with a `ClassCastException` between two
  copies of one class. Its classes had to be loaded again too, until it was removed.
- A test expected that a skipped batch always fails the digest comparison. Under a light load, a shard's first mutation can
  follow the ready barrier, and the comparison of contents finds it instead. The test accepts either.
- The first version of `EARLIER_TERM_COMMIT` would also have started the sequencer before the term's first entry was
  committed. A second edit keeps that rule, so that a failure is due to the commit rule alone.

## What detects each defect

| Defect | Detected by |
|---|---|
| `HANDOFF_BY_LOG_KEY`, `HANDOFF_BY_CLOCK` | The sale's checker and `verify`, in `HandoffCheckTest` |
| `SKIPPED_BATCH`, `REPEATED_BATCH`, `EARLY_READ_GATE` | `DefectTest` |
| `MARK_WITHOUT_ENTRY`, `MARK_WITHOUT_VOTE`, `MARK_WITHOUT_OPEN_GATE`, `GATED_VOTER_IS_CURRENT`, `REUSABLE_STOP_TOKEN`, `NO_STOP_FILE` | `VoterMarkSimulationTest` |
| `READ_INDEX_OF_RUNNING_ROUND`, `READ_INDEX_OF_SLOWEST_FOLLOWER` | `ReadIndexTreeTest` |
| `ORIGIN_COUNTS_OTHER_TERM` | About one simulator seed in a thousand; `CommitPathTest` tests the rule directly |
| `REQUEST_AFTER_RELEASE` | `InterruptionTest`. Since a table lock is one request, none of 600 simulator seeds has its trigger. |
| The others | The simulator, below |

These are the numbers of failing seeds in `bin/simulate 0 2500 DEFECT`. Any change to the product shifts them.

| Violated | Defects |
|---|---|
| Raft's safety properties | `NO_RECOVERY_GATE` 101, `NO_FSYNC` 39, `NO_VOTE_PERSISTENCE` 30, `CONCURRENT_VOTER_CHANGES` 22, `EARLIER_TERM_COMMIT` 4 |
| `release`, or a wait behind a leaked lock | `NO_RELEASE_AFTER_CANCELLATION` 28 of the first 100, `UNREPEATED_RELEASE` 6 |
| `progress` | `REPEATED_TERM_RAISE` 26, `UNCOUNTED_PREDECESSOR` 20, `NO_SUFFIX_FETCH` 16, `VOTE_WITH_FAULTY_DISK` 13, `NO_LEADER_PROBES` 11, `VOTE_IN_NEW_FILE` 6, `ADDRESS_CHECK_BY_HOLDERS_ONLY` 6, and [rarer ones](faulty-minority.md#each-fix-removed) |

## Bounds of the models

`models/check` removes each rule of these Spin models in the same way.

| Model | Checks | Bounds |
|---|---|---|
| `recovery_gate` | No commit is lost, and no term has two leaders | Five fixed voters; one restored disk with two elections, or two with one election, also among four voters |
| `voter_mark` | The same, with marks, clean stops and confirmed disks | Three fixed voters and two elections; one voter restarts twice, with or without a reboot and an image; or all lose power |
| `recovery_gate_liveness` | A full restart ends in an election | Five voters, of which one dies at any time |
| `rollback_evidence` | No poll opens below a commit that an answering node or the marks show, and a faulty minority delays none | Three to five voters, one replica, one entry, one poll |
| `recovery_claim` | At most one concurrent `recover` succeeds, and without a restart exactly one | Three sources, each of which can restart at any step |
| `read_index_tree` | A [relayed read index](../docs/replication.md#read-indexes) covers every earlier commit, and no parent stalls its child | Three levels, two reads, one commit; timeouts at any moment, and a parent that stops |
| `follower_read_index`, `follower_read_voters` | So does one from a majority's logs | Three voters, two elections, two disks that can be restored, once in all; or four nodes and three changes of voters |
| `join_handoff` | A joiner that serves has every transaction exactly once | Four transactions in any key order, two shards, purges, one crash |
