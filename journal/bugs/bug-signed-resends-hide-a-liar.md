# One liar delayed orders by seconds on a busy host

**Found by.** The campaign at 1.5M orders/s beside other work: `ignore-unsigned-orders` stayed a member for 1.3 s while orders took up to 80 ms, and the busiest firms waited for up to 5.7 s.

**Cause.** A replica's own pauses raise its delay threshold, to about 80 ms if a third of its time is withheld. The clients' resend timeout was then below the threshold. So every order was signed and
committed before its sample was due, no sample was late, and the liar stayed. A window of 256 orders per resend timeout carries a few thousand orders per second, and the busiest firm offers 215,000.
The rest queued in the load generator, which is where the seconds came from.

Overload was a second way to the same result: a lane counts as saturated for up to 94 ms after its last commit, and kept no scores meanwhile.

The original runs were not repeated. The simulator shows both causes, and which of them applied in those runs is inferred from the 80 ms.

**Fix.** A sample is also late if its client signs it while it waits for one member. In overload, only a commit clears the scores.

**What failed.** Ending the sample when the resend arrives. Resends come in bursts, and a sample weighs the time since the previous one, so the few prompt samples between two bursts outweighed them.
The sample is now marked, and ends when it is due.

**Tests.** `LatencyBound.MemberThatIgnoresUnsignedOrdersIsReplacedOnAHostThatWithholdsCycles` and `Overload.LiarStopsSaturatedReplicasForAtMostThreeTimeouts`.
