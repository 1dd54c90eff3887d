# The copies for a rollback did not restore the earlier release

**Found by.** An independent test of the operator's tools, by a model (reproduction `tools_upgrade_copies_do_not_restore_release`).

**Symptom.** After the documented rollback, the earlier release started as recovering, or refused its files. No order was lost.

**Cause.** A killed node's state is in `/dev/shm`, which the copies of the directories lack. The steps allowed a kill before the copy, and before the rollback.

**Fix.** The steps in the changelog require a clean stop before the copy, and no file in `/dev/shm` at the rollback. The programs are unchanged.

**Tests.** None. The reproduction's control, which stops cleanly, passes.
