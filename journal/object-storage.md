# Backups and archives on object storage

## Problem

Backups and archives needed a mounted file system. Their code renames, appends, links and locks, none of which a bucket can do, and a backup
keeps a whole node's shards on the local disk while it runs.

## Choices

Compared by reasoning; only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| The backup's contents | Take a directory backup and upload it; open one shard at a time; upload each snapshot as it is, with the log | The last. The first needs 2 TB of local disk, the second 128 GB at 16 shards. The price is what [backup.md](backup.md) rejected: the digests are compared only at a restore. The backup still checks the block checksums, lists every piece, and reads its log back through every shard's cursor. |
| Fetching | Request chunks directly into uploads; the joiners' download, a group of files at a time | The download. Direct requests need no disk, but bypass the source's grants, and would repeat its stall handling. Block checksums also need a file. |
| Large files | Multipart uploads; objects of 16 MiB | Objects. An abandoned multipart upload is invisible and billed, and one request type serves everything. |
| Two backups | A lock with a lease; a directory for each attempt | Directories, and `backup.json` with `If-None-Match`. It needs no clock. An attempt cannot reuse another's objects, so it does not resume. |
| The archive | Mirror a local archive; emulate appends; one immutable segment for each upload | Segments. A mirror has state in two places. `LogArchive` reads, prunes and follows a recovery through a `Disk`, so only the open part has two implementations. |
| Two archivers | A lease; conditional segments | A segment's name is the log's end, so only one writer can create it. That alone would let the loser take the winner for a clone and acquire a second slot, so each write also reads `archive-lock` first. |
| The delay | 1, 10 or 60 s | 10 s: 8,640 objects a day, which every reader lists, and below the lag alert's 30 s. |
| The client | The AWS SDK with its Apache or Netty client; with `HttpURLConnection` | `HttpURLConnection`: 31 jars, 9 MB. They are in `lib/s3`, which only a command with an `s3://` URL has on its class path. The SDK's provider chains are not used, because they query instance metadata. |

## What went wrong

- Of two simultaneous backups, the loser reported a missing object instead of the other backup: the winner had deleted its objects during its last check.
- The jars were first on the class path of every `backup`. Their 31 descriptors made a backup of 64 shards to a directory close its shards at `ulimit -n 1024`, which an existing test noticed.
- `log prune` listed the directory again after each deleted segment, which is quadratic with 8,640 segments a day. It now does so only while the marker is missing.
- A reader that lists segments and then reads the manifest takes a running archiver's newest segment for lost. Manifests are now read first.

## An independent test

A model that had not written the code ran three nodes under recorded writes against MinIO of 2025-01-20, over HTTPS.

| Tried | Result |
|---|---|
| A private CA | Only the JVM's trust store worked, and the manual did not say so. The commands now read `AWS_CA_BUNDLE`. |
| Nine minutes of SIGKILL for the archiver, `backup` and MinIO, with second archivers and `log prune` | Six restores to a marked position had every write acknowledged before it, and none that began after it. An outage of 25 s ends the commands with 3. |
| The last or a middle segment missing, empty, truncated to one batch or with a flipped bit; the same damage of the manifest | `restore` exited with 5 each time, and left its directory empty. |
| A replica from a backup and the archive | It copied no snapshot, and had all 133,835 acknowledged rows. |
| `log dump` during `log prune` | Once in seven it exited with 5 for a segment that was just deleted. The manual says to repeat it. |
| `verify --archive` | [Two bugs](bugs/verify-stale-bucket-listing.md) |

## Figures

One node with two shards, SeaweedFS 4.18 and the command on the same eight shared cores, without TLS; one run each. The times show only the order of magnitude.

| Backup | Command | Time | Peak staging | Peak resident memory |
|---|---|---|---|---|
| 100 MiB | `backup` | 9.3 s | 51 MiB | 333 MiB |
| 1.0 GiB | `backup`, `-Xmx512m` | 14.3 s | 266 MiB | 435 MiB |
| 1.0 GiB | `restore`, `-Xmx512m` | 6.9 s | | 428 MiB |
| 1.0 GiB of rows | `log archive --once`, `-Xmx512m` | 29 s | | 334 MiB |
| 100 MiB | `restore` with that archive, `-Xmx512m` | 28 s | | 798 MiB |

The manifest and the listings still grow with the number of files and objects. Nothing larger was measured.
