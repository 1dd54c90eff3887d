# `status` took 3.3 s on a lost site with a spare

**Found by.** An independent test of sites, by a model (reproduction `status_exceeds_two_seconds`).

**Symptom.** Every call exceeded the documented 2 s.

**Cause.** It asked the spares for later changes after its own timeout.

**Fix.** It asks during the query, and stops 0.5 s after that timeout. The one call that finds a change still queries again.

**Tests.** `test_status_of_a_silent_site_with_a_spare_keeps_its_time` in `repair_campaign.py` asserts the time. `test_all_three_hosts_are_lost_in_turn` checks that the spares are still found.
