# A redundant index for each log segment

## Problem

An entry was framed only by its own length, so damage hid where the next entry began. Three searches had grown around that: for an entry that chains to the segment's end,
for one that [reaches the term of a later entry](bugs/damage-hides-rest-of-segment.md), and for [the end of unreadable sectors](bugs/unreadable-block-hid-log-entries.md).
Each left an expected failure. After a restart, only the first damage of a segment had a known offset, so only it could be requested from a peer.
The voters of purged batches were [only in the two manifests](bugs/damaged-log-manifest.md).

The sparse index in memory also grew with the log: one map entry for each 128 KiB, or four million for 500 GB.

## Options

| Option | Verdict |
|---|---|
| A header and a footer inside the segment | Rejected, not built. It is a second segment format for nodes and archives, the open segment has no footer, and a truncated file loses its index with its entries |
| A record written with each batch | Rejected, not built. The commit path would write a second file, and a truncation would have to undo records |
| A sparse file, one record for each 128 KiB | Rejected, not built. It needs the searches between two records |
| A dense file of committed entries, written with the sync mark | Chosen |

## Design

- A record has 32 bytes: position, hash, offset, size and a checksum. It has no term, because the hash covers the term.
- The maintenance loop appends and syncs the records just before the manifest, so a power loss leaves every entry below the sync mark indexed.
- Only committed entries have records, so a truncation touches no index. A start removes the records beyond its sync mark, since a forced recovery can replace those entries.
- A read is a binary search in the file. Memory holds at most 1,024 read ends and 1,024 damaged ranges, whatever the log's size.
- A missing or damaged record only makes a read scan from an earlier one. After each start, the maintenance loop checks one index in each step, newest first, and fills gaps with at most 8 MiB of scanning. That also indexes the segments of earlier releases.
- One search remains, in that rebuild: after damage that precedes the index, it accepts the entries that chain to the next known cursor. Without it, an upgrade would hide entries that 0.3.1 could read.
- A header file beside each segment has the commit point at one of its cursors. A rebuild without manifests adopts it when its scan reaches that cursor.
- Archives get neither file. They are read by sequential scans, and no peer repairs them.

## Cost

The commit path allocates two small objects for each batch, and makes no system call more. Each sync mark, twice a second, has a third fsync, off that path. Neither was timed.
The index takes 32 bytes for each batch: 3% of a 1 KiB batch, and 16% of one of 200 bytes. Retention by size does not count it; the limits by free space do.

## What failed

- **The offset alone served another history.** A stale block can hold a valid batch that continues the right cursor. The scan from the segment's start had hidden that behind earlier damage, and two existing tests failed.
  A read now compares the hash of its last batch with the index.
- **Exact damage made a repair loop.** With a wholly unreadable file, the node used to ask for the segment's first entry, which its peers had purged, so it copied the shards.
  Now it asked for an entry that they had, wrote it, failed to read it, and began again. Seven tests of `DamageDiscardTest` failed. A repair now reads its entry back, and one that stays unreadable counts as unrepairable.
- **`POSITION.index` sorted before its segment**, and five tests damaged the index in its place. The names now extend the segment's.

## Not solved

[An unreadable sector beyond the sync mark](bugs/unreadable-log-end-stops-start.md) still ends the start.
