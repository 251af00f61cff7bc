# A node with a host name could not return after another took its IP address

Found by an independent tester (a model).

It exited at every start with "another process answers at --advertise".

**Cause.** A name was resolved only to open a connection. Its peers' connections to the former IP address stayed open, because the new node there answered.

**Fix.** A connection to a host name repeats the lookup every 5 s, and closes if the name no longer has its address. A failed lookup changes nothing.

**Rejected.** Closing after an answer from a wrong node ID. Only some methods carry one, and each traffic class has a connection of its own.

**Cost.** One lookup for each such connection every 5 s, mostly from the JVM's cache. The node can still exit until that cache expires, after 30 s. A name that returns a changing subset of its
addresses causes reconnections.

**Test.** `HostNameTest.followsAHostNameAlthoughItsFormerAddressStillAnswers`.
