# A discarded log counted as the newest one

Found by an independent tester (a model).

After `recover`, a replica returned with the discarded log. It kept the survivor's gate closed at its next start, and a second `recover` continued
from that log, reported no loss, and deleted acknowledged commits.

**Cause.** A poll took a node's history from the later of its view and its log. The replica had learned the new view, so the positions of its old log
counted as commits of the new history.

**Fix.** A view's position counts in the view's history, and a log's in the log's. `recover` continues from the newest history that has a copy of the data.
If only an earlier one answers, the plan says that everything since the last recovery is lost, and names that recovery's voters as missing.

**Cost.** None.

**Tests.** `PollResultTest.ignoresTheDiscardedLogOfANodeWithTheRecoveredView`,
`HistorySimulationTest.discardedLogWithTheNewViewNeitherBlocksTheGateNorIsRecovered`.
