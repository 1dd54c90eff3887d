# Returned echoes let a lying follower saturate the leader

**Symptom.** With 210,000 orders/s of 120 firms and `false-batch-echoes` on a follower, the cluster committed about 150,000/s for the 3 s of the attack, and kept the
liar. From submission to outcome, the p50 was 40 ms and the maximum 441 ms. Orders waited up to 2.8 s in their clients.

**Cause.** The leader returned every echo of an unpacked batch, each in a message of its own. The liar repeats what it receives, so each echo circulated until its
batch committed, and a longer queue added more of them. One message of a liar could also cause one per descriptor. I did not check why the liar stayed; an overloaded
leader scores no delays.

**Fix.** The leader answers an `Echo` with at most one message. It returns no echo of a follower that has echoed the batch's first order singly.

**Result.** Two runs of the same attack committed the whole load, with a p50 of 1.7 and 4.0 ms and a maximum of 22 and 42 ms. All runs had `idle_mode = "sleep"`, on a
32-vCPU host with a load average near 100, where the p50 without a fault was 1.4 to 3 ms.

**Test.** `Batches.LeaderReturnsOnlyUsefulEchoesAndInOneMessage`.
