# A voter with an empty disk was ready before its promotion

**Found by** an independent tester (a model).

**How it showed.** One of three voters restarted on an empty disk, and `/readyz` answered 0.1 to 0.2 s before its promotion. A script stopped the next node. Nothing committed, even after that node had returned.

**Cause.** The [earlier fix](ready-before-promotion.md) waited only beside exactly two voters, but the node's displaced former ID was still the third.

The outage lasted because of the recovery gate's documented rule: of three voters, one had restarted and one could never answer. On real processes, the restarted node's `/status` named `recover`, which kept every row.

**Fix.** The node waits while the voters that are not displaced would have no majority after one stop.

**Cost.** It is ready up to 10 s later. That timeout, and a replacement at another address, needed [a further fix](ready-with-one-voter.md).

**Tests.** `PromotionMonitorTest.waitsUntilItHasReplacedADisplacedThirdVoter` and `waitsBesideADisplacedVoterOnlyIfAStopWouldLoseTheMajority`.
