# One dropped connection in a listing ended a backup

**Found by** an independent tester (a model).

**How it showed.** A fully uploaded backup exited with 3 after one attempt.

**Cause.** The SDK reports a truncated listing as an XML error, which it does not retry.

**Fix.** That error is retried within `AWS_MAX_ATTEMPTS`.

**Test.** `S3ObjectStoreTest.repeatsAListingWhoseBodyEndsEarly`.
