# A lying leader renewed its pair again and again

- **Found by:** the simulator, with seed 883408 at `5622f1a`. `dcf3481` fails it too.
- **Symptom:** Over twenty consecutive views had the liar and the same follower, and an order waited 138 ms, against a bound of 136 ms.
- **Cause:** After each failure the follower asked the third replica, which asked the liar, which asked the follower. The follower suspected nobody, so it
  took the liar's offer after a retry timeout, just before the third replica would have taken the follower's.
- **Fix:** A replica renews a pair only once in that way. After that it waits a failure timeout, and the third replica ends the cycle.
- **Cost:** If that third replica answers pings but no request, a pair's second renewal takes a failure timeout.
- **Test:** `PairSelection.SecondRenewalOfAPairWaitsForTheFailureTimeout`, and the seed. It was not shown on real processes.
