# A backup waits for a source whose disk hangs (open)

Suspected by an independent tester (a model), and reproduced on real nodes: `backup` still waited after 200 s.

**Cause.** Probably the 10-minute timeout of `OPEN_SNAPSHOT`.

**Failed attempt.** Replacing a source after its chunk requests time out did not end the wait.

**Test.** None yet.
