# One lost cut slowed a view until its follower was replaced

**Found by.** The simulator, with seed 372420 of commit `2625519`.

**Symptom.** After one faulty firm's retraction, 32 batches committed per 1.5 ms for 30 ms, and the view then changed.

**Cause.** A follower had missed a cut, and drops all that follow a gap. The leader repeated only 32 of up to 128, and refilled its
pipeline meanwhile, so the gap never closed. Repeats of blocks have a limit of 64, with which the test shows no such stall.

**Fix.** The leader repeats all cuts that the follower has not voted for. That seed passes with
this change. Cost: up to four times the repeated cuts during a stall.

Seed 97695 had [another cause](bug-minority-of-firms-changes-view.md).

**Tests.** `LatencyBound.FollowerRecoversFromOneLostCutOrBlockUnderLoad`. A seed does not replay after a change to the core.
