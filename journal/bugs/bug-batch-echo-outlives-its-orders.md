# A batch's echo outlived its orders, so a firm could frame a correct leader

**Symptom.** A faulty firm with two sessions made both followers report a correct leader's block as invalid, which changed the view. It could
repeat that every few seconds. I found it by reading the expiry rules, and reproduced it in the simulator.

**Cause.** The leader keeps a batch's echo as a version of the batch's first order, and a version ages only while its own slot commits nothing. The firm
sent the followers a batch with a far-ahead order of one session and the next order of another, and kept the first session committing. The followers
unpacked the batch and dropped the second order after 3 s. The echo stayed on the leader. When the firm then sent it the batch, the leader proposed an
order that no follower held.

**Fix.** Every expiry scan ages a batch's echo, so it ends at the second one. A copy that the leader has made for a single order ends two scans later.
A follower keeps an order for at least six. A batch that waits for over 0.5 s needs its repeated echo, or the client's resend.

**Test.** `Batches.BatchEchoExpiresBeforeAnyOfItsOrders`, and the mutation `batch_echo_ages_with_its_first_slot`.
