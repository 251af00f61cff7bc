# `node rejoin` as root left a node that did not start

Found by an independent tester (a model). After `sudo turnstile node rejoin`, the service's user got `AccessDeniedException`, and the node stayed in `REGISTERING`. Nothing was lost.

**Cause.** The command replaces both identity files atomically, so they belonged to root, with mode 0600.

**Fix.** It restores their owner. Refusing root was rejected, because scripts that change the owner afterwards work with 0.3.0.

**Cost.** None.

**Test.** `IdentityTest.rejoinAsRootKeepsTheOwnerOfTheIdentity`, which needs root.
