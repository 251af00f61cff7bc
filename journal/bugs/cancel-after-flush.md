# A cancel request after Flush failed the next statement

**Found by.** An independent tester (a model).

**How it showed.** The request arrived while the session was idle between Flush and its next message. The next statement got `57014`.

**Cause.** A pending request was discarded only after ReadyForQuery.

**Fix.** It is discarded after Flush too.

**Cost.** None.

**Test.** `QueryProtocolTest.cancelRequestAfterAFlushHasNoEffect`
