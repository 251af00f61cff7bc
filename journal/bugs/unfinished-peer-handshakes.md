# Unfinished handshakes on the peer port stalled commits

**Found by.** An independent tester (a model).

**How it showed.** A client without a certificate held 4,000 connections with 32 kB of a ClientHello each. The node ran out of network buffers, and
large commits took 10 to 20 s.

**Cause.** `Acceptor` had timeouts, but no limit on connections that have not authenticated.

**Fix.** `PendingHandshakes` allows 256. At the limit it closes the oldest connection of the host that has the most, so one host cannot keep peers
out.

**Rejected or failed.** Refusing new connections at the limit would let a stranger block all peers.

**Cost.** A peer whose handshake is closed in a larger burst dials again.

**Test.** `TlsNetworkTest.closesTheOldestUnfinishedHandshakeAtTheLimit`, `PendingHandshakesTest`
