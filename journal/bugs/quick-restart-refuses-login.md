# A quick restart behind HAProxy refused two logins (open)

**Found by** CI, in one run of `ReleaseUpgradeTest`.

**How it showed.** Two connection attempts within 60 ms got "the node is not serving yet", in `REGISTERING` and `CATCHING_UP`. No statement failed.

**Likely cause, not confirmed.** HAProxy's log shows nodes that stop without any health check having seen their 503. Such a node counts as up
until five checks have failed, which takes 2.5 s. If it listens again before that, it gets connections until the next check.

**No fix yet.** Untried options: a drain that lasts at least one check interval, or `fastinter` in `deploy/haproxy.cfg`, which would also end
sessions after shorter stalls.

**Test.** None shows it reliably. `ReleaseUpgradeTest` and `RollingUpgradeTest` tolerate no such refusal, so this bug can fail either.
