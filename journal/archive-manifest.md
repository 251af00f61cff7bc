# An archive knows its parts

## Problem

An archive was whatever its listing showed. Independent testers (models) deleted its only part, its last part, and one object of a bucket. The archiver exited with 0 and let the nodes purge, or `restore` replayed a discarded history. Release 0.4.0 must be able to continue, prune and read the archive until `finalize`, and updates nothing new.

## Decisions

The options were compared by reasoning, not measured.

| Question | Options | Choice |
|---|---|---|
| Where the parts are recorded | A new version of `archive-start`; a new file | `archive-parts`. 0.4.0 refuses a new version of a file that it reads, and ignores an unknown one. The file is a lower bound: listed parts are added, and only a prune marker, which 0.4.0 writes too, removes one. |
| When | Before the part exists; after its first durable batch | After, and before the slot passes that batch. Otherwise a crash before the first batch looks like a loss. |
| A lost earlier part | Warn, as before; stop | Stop with 5, as for one lost segment of that part. `log prune` with a later backup gives it up. What was missing before the first record counts as pruned, because 0.3.0 pruned without markers. |
| Lost objects in a bucket | Read all; list all in the manifest; compare the sum of sizes with the manifest's extent | The sum. Reading takes hours for a TB, and a list grows by 8,640 entries a day and would be rewritten every 10 s. |
| The sum after a prune | The prune stores the deleted size; the archiver stores offsets | The archiver, for every 64th segment. 0.4.0's prune stores nothing, and a prune that gives up a lost segment does not know its size. After a prune, the check reads the fewer than 64 segments before the first remaining offset. |

## Costs and limits

- The archiver lists a bucket every minute, with one request for 1,000 objects, and archives nothing meanwhile. The interval grows so that this takes at most 1% of the time. The nodes can purge what it has confirmed between a loss and the next listing.
- If 0.4.0 has pruned a bucket and more than 128 segments precede the first known offset, they count as complete, with a warning.
- The loss of both `archive-parts` and the last part is not detected.
- A bucket's check compares sizes, not contents.

**Tests.** `ArchiveWriterTest.noLostFileOrDirectoryGoesUnnoticed` deletes each file and directory in turn. `S3Test.bothReleasesContinueAndPruneOneArchiveUntilASegmentIsLost` uses the real 0.4.0.
