# A failed follower kept the old side closed past `--max-pause`

**Found by** an independent tester (a model).

**How it showed.** With `--max-pause 3s`, the old side still rejected writes 40 s after the other server was killed.

**Cause.** The abandonment first asked the failed server, and a statement in the pause had a timeout of 10 minutes.

**Fix.** Each side has its own [stored state](../cutover-state-machine.md), so the old one reopens alone until the decision is sent. Each statement in the pause ends
1 s after its deadline at the latest.

**Test.** `CutoverFaultTest.silentFollowerDoesNotProlongThePause`.
