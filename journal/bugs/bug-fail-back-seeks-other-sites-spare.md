# `standby --from-replica` looked for the other site's spare

**Found by.** An independent test of sites, by a model (reproduction `fail_back_seeks_other_sites_spare`).

**Symptom.** It failed with "spare-0/replica-0/data is not a directory".

**Cause.** The old site's paths were derived from the new site's membership.

**Fix.** It takes the longest log of that seat among `replica-N` and `spare-*/replica-N`.

**Tests.** `test_fail_back_finds_the_files_of_a_seat_that_a_spare_held` in `test_spare_faults.py`.
