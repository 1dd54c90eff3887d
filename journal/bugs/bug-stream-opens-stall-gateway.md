# One firm's readers stopped a gateway's output for all firms

**Found by.** An independent test of connectors, by a model.

**Symptom.** A firm's readers opened over 2,500 streams per second. The gateway's users of other firms got no output and no Debug packet, and
their logins were rejected.

**Cause.** An engine charges signature checks to the firm whose key dialed the link, which for a gateway is the first firm that logged in. It read
nothing from that firm's links while the budget was used up, and the older links took each refill.

**Fix.** A link gets one check per 100 ms without budget. A separate budget for links with several firms was
[incomplete, and has been replaced](bug-dialer-opens-delay-other-firms.md).

**Test.** `test_readers_of_the_first_firm_do_not_stall_other_firms`.
