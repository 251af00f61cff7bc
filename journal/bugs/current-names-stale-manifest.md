# A shard's `CURRENT` named a stale MANIFEST, or was unreadable

**Found by** an independent tester (a model), once, and then reproduced on real processes.

**How it showed.** Under a single running node, `CURRENT` was changed to name an old `MANIFEST` with a higher number. The node purged its log, and did not serve after a kill.
Separately, a persistent read error on `CURRENT` held the durable position without end, and was logged only at debug level.

**Cause.** `ManifestGuard` took every higher number for a rollover in progress, and every failure for a transient one.

**Fix.** `CURRENT` must name exactly the open file. A device error also starts a rollover, which writes both files anew; if it persists, the shard is reopened like after any other.
The first failure of a series is a warning.

**Cost.** A check that coincides with RocksDB's own rollover causes a second one, and a warning. A crash before the next check remains [unrepairable](shard-wrote-to-deleted-manifest.md).

**Tests.** `ManifestGuardTest.rewritesACurrentFileThatNamesAStaleManifestWithAHigherNumber`, `rewritesAnUnreadableCurrentFile` and `reportsADeviceErrorIfTheCurrentFileStaysUnreadable`.
The last two use `ELOOP` and `EISDIR`, which are classified like `EIO`.
