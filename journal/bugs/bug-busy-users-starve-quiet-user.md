# Under back pressure the gateway served only some users

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** With 40 busy users on a shared link, a quiet user's order was never submitted. It and 19 others were disconnected at the order timeout.

**Cause.** The gateway visited its connections in a fixed order, and the first ones took all capacity that a poll had freed.
Small orders could also take each freed byte from a large one, for which `explain_refusal()` gave no reason.

**Fix.** A connection that has consumed input moves to the end. A shared link accepts an order only if the largest one would fit.

**Cost.** Up to 4 KiB of a shared link's ring stay unused.

**Tests.** `test_backlogs_of_other_users_do_not_precede_an_order` and `ClientTest.SmallOrdersDoNotOvertakeALargeOneOnAFullLink`.
