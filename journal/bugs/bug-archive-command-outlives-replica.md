# `archive_command` outlived a killed replica

**Found by.** An independent test of storage, by a model.

**Symptom.** The orphan ran beside the restarted replica's command, and truncated a segment that had been
archived and deleted meanwhile.

**Cause.** Only a destructor killed the command's process group.

**Fix.** A watchdog shell in that group kills it when its pipe from the replica closes. A parent-death signal
would need `fork`, and would reach only the shell. The command also inherits a lock, which the next one awaits
if a process has left the group. Cost: one more shell per segment.

**Tests.** `test_archive_command_of_a_killed_replica_does_not_overlap_the_next` in
`tests/cluster/test_retained_copies.py`.
