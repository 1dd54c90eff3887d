# The load campaign ended an outage before the clients had reconnected

**Finder.** `make campaign` at 1.5M orders/s, in the case `kill_all_nodes`.

**Symptom.** Now and then, "an order was refused outside of an outage". In one record, 41 firms refused orders for up to 42 ms
after the recorded end of the outage. None of them had committed since the restart.

**Cause.** The test. It ended the outage once each client *process* had committed an order and the engines had caught up, but a
process has about 100 `Client` objects. Their 1,800 links took 1.3 s to open on a busy host, and a client with two closed links
refuses, as documented. The limit was thus the harness's own delay: refusals 3 s after the restart passed if the engines were slow.
The load also ended with the outage, so later refusals could not be seen.

**Fix.** A firm that is refusing at the outage's end may continue to, but none may begin. All refusals must end within
1 s after the harness has seen a full view, however long the engines take, and the load runs for 1.25 s after the outage. So the check permits
one kind of refusal that the old one reported, and reports later ones that it permitted or could not see. The latency limit is
unchanged, and now also covers the orders after the outage.

A first version excused every refusal in that second. A review by another model found it less strict, and proposed this rule.

**Test.** `test_refusal_is_permitted_only_until_the_outage_limit`.
