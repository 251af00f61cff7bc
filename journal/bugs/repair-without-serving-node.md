# Errors on all nodes made intact data unreadable for good

Found by independent testers (models). After a few seconds of `EIO` on all nodes, or with a different damaged shard on each, all stayed in
`COPYING`. After a restart they stayed in `CHECKING_DIGESTS`, although every file was intact.

**Cause.** Only a serving node was a source or a reference for digests, and a node stops serving when it loses one shard. It also stored one flag,
that it has unverified shards, before it had copied anything. A lost shard was never opened again.

**Fix.**

- `ShardVerification` stores the status of each shard, just before a copy is installed.
- If no serving node is available, `PeerShards` finds members whose copy of that shard is verified, open, and at the asking node's cursor. They supply snapshots and digests.
- While no node offers a shard, `ShardCopy` reopens the old one every 5 s, with verification of the suspected files. Its log stays pinned.
  A shard that the scrub reported is still open, and is simply used again.
- Directories that 0.3.0 left in this state have shards of unknown status. Those count only if every member answers, none has a verified copy, and all digests agree.

Unverified copies never confirm each other, and no timeout skips the comparison.

**Cost.** One more state file. A single node with real damage now stays in `COPYING` where it used to exit; a restart still serves the rest of its data.
A shard whose only intact copies are unverified stays unavailable.

**Test.** `RepairSimulationTest`: different damaged shards, also with power loss; read errors on one to three nodes; unknown status; unverified copies.
