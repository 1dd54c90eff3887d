# A restarted replica lost attachments and stayed excluded

- **Found by:** An independent test of the limits, by a model (reproduction `restarted_replica_loses_attachments`).
- **Symptom:** With 10,000 sessions on one `Client`, the view stayed a pair until the load ended.
- **Cause:** The replica does not read a link while it verifies an `Attach`, so the ring overran. The orders behind a lost `Attach` counted as waste, which paused the link and lost the repeats too.
- **Fix:** A link has at most 64 unanswered attachments of the last 250 ms, and a session sends orders to a replica only after its `AttachResult`.
  With only that, the replica returned after 1.4 s, once the busy sessions were attached. The quiet ones had to sign, and waited 6 to 10 s on four cores.
  So it does not report that it keeps up while sessions are still returning.
- **Cost:** A resend after a reconnection takes one more round trip, and a link attaches at most 64 sessions per round trip.
- **Test:** `ClientTest.BoundsTheUnansweredAttachesOfALink`, `MembershipRules.ReplicaIsNotReadmittedWhileManySessionsAreAttaching` and `SessionTest.OrdersGoToAReplicaOnlyAfterItsAttachResult`.
