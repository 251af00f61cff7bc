# `recover` promised transactions that it did not keep

Found by reading.

**Symptom.** A leader was cut off with uncommitted batches, and the other voters committed in a later term and were lost. `recover` printed that it kept every
transaction through the end of the former leader's log. The acknowledged transactions of the later term, at the same positions, were lost.

**Cause.** The message treated the kept log's uncommitted suffix as committed. The survivors cannot know whether a later term has replaced it.

**Fix.** If the kept log ends after the last commit that an answering node knows of, the command prints both positions, and that a later leader's commits between them are lost.

**Cost.** The first line of the output differs in that case. `--accept-loss-after` is unchanged.

**Test.** `RecoverCommandTest`
