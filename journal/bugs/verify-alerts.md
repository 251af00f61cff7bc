# After `verify`, wrong nodes served without an alert

The vote that this entry describes has been [replaced by the log](../verify-disputes.md), together with its tests.

Found by an independent tester (a model), in three forms.

| Case | Cause | Fix |
|---|---|---|
| One node against one: only the correct one got the alert | The first contents won a tie | In a tie all nodes differ. Without a majority, all scanned nodes get the alert. |
| A `verify` that scanned only the wrong node cleared its alert | It matched itself | The alert is cleared only if every member was scanned, or two witnesses agree. |
| The wrong node was down at the verdict, and the coordinator restarted | The verdict was only in memory | The coordinator stores it in `verify-verdicts` until the node has acted on it. |

A verdict can now be much older than its scan, so a node deletes its shards only while one of the matching nodes serves, and only once for each verdict.

**Cost.** A member that is permanently down must be removed before an alert clears, unless two witnesses agree. A verdict is still lost with its coordinator's disk.

**Tests.** `RepairSimulationTest.verifyWithoutAMajorityAlertsAllNodesUntilAllMatch` and `verdictSurvivesARestartOfTheCoordinatorAndOfItsNode`; `VerifyReportTest.allNodesDifferInATie`.
