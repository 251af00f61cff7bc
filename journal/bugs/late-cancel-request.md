# A late forwarded cancel request hit the next statement

**Found by.** An independent tester (a model).

**How it showed.** The link to the session's node was delayed for 5 s. The forwarding node gave up after 2 s and closed the request's connection. The
request then arrived, and canceled an unrelated statement.

**Cause.** The forwarded request named only the session.

**Fix.** The forwarding node first asks for the number of the running query, and then cancels that number. It has the number before the client learns
that the request is finished, or it sends nothing.

**Rejected or failed.** An expiry time in the request would depend on the nodes' clocks.

**Cost.** One more round trip between nodes for each forwarded request.

**Test.** `ForwardedCancellationTest`; `CancelForwardingTest` covers the two calls on real nodes.
