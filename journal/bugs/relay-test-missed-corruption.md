# The test of a corrupt relay could end without reading a corrupt chunk

Found by CI on an overloaded machine. `RelayFaultTest` failed because no receiver had logged a checksum failure. All three joins were correct.

**Cause.** The test held the receivers' requests to the relay for seconds, and corrupted its files afterwards. Those requests had already read intact chunks.
A receiver avoids a slow relay for twice its latency, and meanwhile the sources sent the rest.

**Fix.** The receivers are paused until the files are corrupt, and the test waits for a checksum failure while both still copy. The product is unchanged.

**Rejected.** Receivers that start after the corruption can miss the window in which a snapshot is shared.

**Test.** `RelayFaultTest.faultyRelayIsRoutedAround`.
