# An idle `Client` accepted an order during a halt, which committed after the resume

- **Found by:** A model's review of the manual, which described it as a limit.
- **Symptom:** A program waited without polling, and submitted after `halt` had returned. The order was accepted, and traded after `resume`, possibly on the next day.
- **Cause:** `submit()` decided on the reports of the last poll, while the report of the halt waited in its link.
- **Fix:** After 50 ms without a pass, `submit()` first runs one, if the `Client` has no outstanding order. The next poll reports its status changes.
- **Rejected:** Returning `kBackPressure` instead. It failed an existing test, and would fail any program that submits once after a wait or a stall of its host.
- **Cost:** One reading of the clock per pass with orders. The extra pass took 64 us in one measurement, and may allocate.
- **Still open:** With outstanding orders the pass would resolve them between two polls, so a program that polls while `get_outstanding_count()` is positive would miss their outcomes.
- **Tests:** `tests/cluster/test_halt_unpolled_client.py`, whose second test is an expected failure.
