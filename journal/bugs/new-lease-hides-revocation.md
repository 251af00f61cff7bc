# A new advisory lock hid the revocation of one that guarded a write

Found by reading, and shown only in a test.

**Symptom.** A block wrote under a session lock and unlocked it. Its lease was revoked, as after a long pause. It then took another lock, and committed the write although the first lock had a new holder.

**Cause.** The check for a lost lease counted only the locks in use. The next request replaced the lease, and the commit read the new one's fence.

**Fix.** The check also counts the unlocked locks that are still stored, so the session gets `08006`. There is no other cost.

**Test.** `AdvisoryLockTest.newLockDoesNotHideTheRevocationOfAnUnlockedLockThatGuardsAWrite`.
