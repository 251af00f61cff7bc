# Wrong HTTP passwords locked out first logins

**Found by.** An independent tester (a model).

**How it showed.** While 100 connections repeated a wrong password, half of the first logins with a right one got 503.

**Cause.** All key derivations shared a queue of 64, which refused the rest. The limit kept most connections evictable for health checks.

**Fix.** The queue takes one login of each open connection, and a closed connection's login leaves it. A connection that waits for its login can be
evicted like an idle one, oldest first.

**Rejected or failed.** A queue for each user name does not help when the wrong passwords name the administrator.

**Cost.** A first login waits for up to 511 other derivations.

**Test.** `HttpServerTest.firstLoginWaitsForWrongPasswordsAndSucceeds`
