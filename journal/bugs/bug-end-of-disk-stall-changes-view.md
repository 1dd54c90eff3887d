# The end of a stall of all disks changed the view

**Found by.** A model, with a scenario that it wrote to check [another fix](bug-overload-hides-faulty-member.md).

**Symptom.** The replicas waited out a stall of 0.7 s, and replaced a member when the disks resumed.

**Cause.** The first replica to regain buffer space returned to the short timeout, and counted the whole stall against a peer that was still full.

**Fix.** The end of back pressure restarts the stall timers, by at most 1 s in total.

**Test.** `Overload.LongStallOfEveryDiskKeepsTheView`.

**Later.** This rule also covers the 50 ms stall of `DiskDurability.StallOfASharedDiskKeepsTheView`, so the mutation
`timers_run_during_own_slow_sync` survived. The scenario now also has stalls of over twice the longest timeout. Those change the view
unless a replica's timers omit its own slow sync.
