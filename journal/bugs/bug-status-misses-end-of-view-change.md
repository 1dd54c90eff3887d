# `status` reported a view change as an outage while a node hung

- **Found by:** An independent test of the promises, by a model (reproduction `status_unavailable_during_view_change`).
- **Symptom:** `status --check` exited with 1, although the cluster had been committing for a second.
- **Cause:** The first query waited 1.2 s for the hung node, which used up the time for retries.
- **Fix:** The query asks the responsive nodes again on their links while it waits.
- **Test:** `test_status_reports_the_end_of_a_view_change_while_it_waits_for_a_hung_node`.
