# A timeout of `node remove` exited with 1

**Found by.** Reading, by an independent tester (a model).

**How it showed.** The manual gives exit code 4 for a timeout. That was only so if the node sent no answer.

**Cause.** A node reports its own timeout as HTTP 504, and the command treated every status but 200 alike.

**Fix.** 504 gives exit code 4, for every command.

**Cost.** None.

**Test.** `NodeClientTest`
