# I/O errors, directory syncs and permissions

## Problem

One `EIO` from `access(2)` on `consensus/base` deleted a voter's Raft log: `Files.exists` returns false for every error.
`Files.isDirectory` made an unreadable directory look empty, and `File.getUsableSpace` made an error look like a full disk,
which purges the change log. Data directories and backups had the umask's permissions.

## Errors

Fixing the callers that decide a deletion would have left the next caller to make the same mistake. `SystemDisk` now reads
attributes and treats only `ENOENT` as absence, and `FileAccessTest` forbids the lossy methods everywhere else. It does not
follow the last link, because a link to an unmounted volume must not look like a new node. `FileStore` reports errors but parses the mount
table at each call, so it only confirms a zero.

## Which errno

The JDK and RocksDB give errno only as the text of `strerror`, and the JVM calls `setlocale`, so under `LANG=de_DE.UTF-8` no text matched. The two callers also had
opposite defaults for an unknown text. RocksDB's was "damaged", so a descriptor shortage lost an intact shard. The JDK's was "transient", so `EUCLEAN` was retried forever.

| Option | Verdict |
|---|---|
| Compare with `strerror` through the foreign function interface | Must be linked at every start, since linking fails without descriptors. RocksDB's JNI layer also decodes the text as UTF-8 in every locale. |
| Call `setlocale` in the node | Not safe once other threads run. |
| **The launcher sets `LC_MESSAGES=C`** | Free, and also covers the text comparisons in libraries. |

One function now lists the errors of resources and permissions. Every other one makes the node reopen the shard and verify its files, and only a repetition counts as damage.

## Failed fsyncs

After a failed fsync Linux marks the pages clean, and a second fsync succeeds without writing them. Each writer was checked:

| Writer | After a failure |
|---|---|
| State files | Safe: the next write truncates the temporary file first. A rename whose directory sync failed is synced at the next start. |
| Restore | Safe: the command deletes its output. |
| RocksDB | Safe: a table enters the manifest only after its sync, and each open writes a new manifest. |
| RocksDB's library in `native` | Never synced, and checked against its CRC at each start. |
| Change log | Was unsafe; recovery now rewrites the unsynced tail. |
| Files that a joiner or a backup downloads | Was unsafe: a resumed copy found the chunks intact in the cache. A file whose sync failed is now discarded. |

`createDirectories` syncs the parent of each directory that it creates. Callers did so by hand, and two did not.

## Permissions

| Option | Verdict |
|---|---|
| `umask 077` in the launcher | Also hides the AOT cache from the service's user, and does nothing for existing directories. |
| Refuse a readable data directory, as PostgreSQL does | Every existing directory would need a manual step. |
| `chmod 700` of `--data-dir` at each start | Harmful if it names a shared directory by mistake, and refused for a mount point that root owns. |
| Create everything private; restrict an empty directory, and at each start the node's own entries | Chosen. RocksDB's files keep the umask, below a private directory. |

`node.key` is the operator's file, so a node refuses it instead of changing it. Group access is allowed, since Kubernetes grants
mounted secrets through a group.
