# A frozen source stalled the archive for a minute

An independent tester (a model) suspected it from reading.

**Symptom.** If the node that the archiver reads from froze or was cut off during a read, nothing was archived for 60 s, although other members answered.

**Cause.** The archiver waited for the read's timeout, which is long because a batch can be large. Its reports had shown after 5 s that the node was silent.

**Fix.** It abandons the read once the source has failed to answer a report while another member answers. A shorter timeout would have kept a large
batch from crossing a slow link.

**Cost.** An abandoned read is repeated from another node.

**Test.** `ArchiveSourcesTest.abandonsACallToAMemberThatAnswersNoReport`.
