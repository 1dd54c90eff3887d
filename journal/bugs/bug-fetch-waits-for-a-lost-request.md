# A fetch waited for seconds for a request that was lost with its link

**Found by.** A repetition of [an unexplained delay](bug-mixed-paths-after-a-fault.md), in network namespaces.

**Symptom.** One host had an MTU of 300 for 3 s. Half a second after its repair, another host was cut off. Orders waited 2.4 to 3.4 s in five of nine runs with gaps of 0 to 2 s, and many were refused.
The two remaining replicas sealed one view after another, and none started.

**Cause.** Pings passed the small MTU, and batches did not. So the excluded replica took its peers for slow disks, and doubled its fetch timeout up to seconds. TCP reset the log link after 3 s,
and a request of that moment was dropped. The replica then waited out the whole timeout, and no view could start before it had the batches.

**A wrong guess.** The wait ended 6.4 s after the first fault, as TCP's backoff would. But `ss` showed no connection in backoff.

**Fix.** The log service reports each new log link to the core, which then cancels its requests to that peer and resets their timeout. A lower maximum for the timeout would let requests pile up at a slow disk.

**Tests.** `FetchSources.FetchResumesAtOnceOnANewLink`, and `test_host_whose_mtu_was_small_replaces_a_failed_one` in `path_fault_campaign.py`.
