# An uncompared node and its joiners waited for each other

**Found by** an independent tester (a model), who reviewed [the fix that caused it](copy-from-uncompared-node.md).

**How it showed.** Both replicas were lost during `verify`, which left the last node uncompared. The operator started an empty node and removed the
lost ones. No node served again, and no message named a way out.

**Cause.** The node offered no shard until it was compared, and started no `verify` until another member served.

**Fix.** An uncompared node asks the other members each second which shards they have, with a message that 0.4.0 answers too. It offers a shard that
all of them report as absent or unverified. A member that does not answer prevents that until it is removed, and the node logs whom it waits for.

| Other option, by reasoning | Why not |
|---|---|
| Compare the node with itself if all others are joiners | It would serve sooner. But a replica that lacks one shard has the same deadlock, and the comparison with its other shards would be skipped. |
| Also count a damaged or outdated shard as absent | The copy would replace what may be the only right rows. That is the operator's decision, by `node remove`. |

**Cost.** The uncompared node refuses reads until the first copy has ended.

**Test.** `UncomparedSourceTest`.
