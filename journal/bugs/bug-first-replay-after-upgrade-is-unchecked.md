# The first replay after the upgrade from 0.3.0 was not checked

**Found by.** A review of the documented limits, by a model.

**Symptom.** A program with other rules could replace output that firms had received.

**Cause.** An engine without a logged build passed the build check.

**Fix.** It first compares its replay with the output that it has stored after its snapshot. A kill loses the newest output,
which then stays unchecked.

**Tests.** `ImportTest.TheFirstReplayMustReproduceTheStoredOutput`.
