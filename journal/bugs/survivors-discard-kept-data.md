# The survivors of `recover` discarded every copy of the kept data

**Found by.** An independent tester (a model).

**How it showed.** A voter and a replica fell behind the log's retention, and returned while the leader could not commit. The leader was lost
too, and `recover` kept their data. Then both discarded all shards and waited for a source forever, or the recovered voter exited with
"is the last voter". 0.3.0 has both outcomes.

**Cause.** The decision to copy again outlasted the recovery, which had made the node's own log the cluster's. Its pending withdrawal reached the
new sequencer. Nothing checked that a source existed before the discard.

**Fix.** A view with a further recovery cancels a tail loss whose discard has not begun, with its withdrawal and any skip of the log. The node
follows the log again, and loses the tail anew if the recovered log does not continue its own. Also, immediately before the discard, other members
must report a trusted copy of every shard at a new barrier. The view is no evidence, because it lists lost nodes as serving for seconds.

**Cost.** One barrier and one query of each member before a node copies every shard again. Without a source, it keeps its data and waits.

**Test.** `PendingDiscardTest`
