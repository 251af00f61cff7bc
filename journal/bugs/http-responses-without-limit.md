# A client without a password ended a node through its HTTP port

**Found by.** An independent tester (a model).

**How it showed.** Plain connections pipelined requests with an unsupported `Expect` header, and read nothing. The node ran out of heap after about
100 MB.

**Cause.** Netty's aggregator answers such requests itself, with 417 or 413. The check against pipelining was in the handler behind it, and never saw
them.

**Fix.** `PipeliningGuard` follows the codec, before anything that can answer. It closes a connection that sends a request while an earlier response
is unwritten.

**Rejected or failed.** The aggregator's `closeOnExpectationFailed` closes only after the response is written, which a client with a full socket
prevents.

**Cost.** None for a client that reads its responses.

**Test.** `HttpServerTest.closesAConnectionThatPipelinesRefusedRequestsAndReadsNothing`
