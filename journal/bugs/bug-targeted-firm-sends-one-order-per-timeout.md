# On an overloaded host, a targeted firm committed one order per resend timeout

- **Found by:** `test_promises_hold[network-ignore-unsigned-firm-*]` and `delay-signed-firm`, which timed out at a load average of 250. It also shows with two cores and ten busy loops.
- **Cause:** The congestion window's latency sample included the wait for the signed resend. Once that timeout exceeded 200 ms, each sample reduced the window, down to one order.
- **Fix:** That wait counts for at most 40 ms. In the same setting, each resend carried 38 to 190 orders instead of one.
- **Limit:** Until the replicas tell it to sign at once, the firm still commits only one window per resend timeout, which is up to 1 s on such a host.
- **Test:** `ResendPolicyTest.LongWaitForAResendIsNoQueueDelay`.
