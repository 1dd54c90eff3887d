# A test of the alerts failed now and then

**Found by.** A run of `make test`: `test_the_first_burst_of_a_faulty_firm_fires_once` also got `SlotlogSessionsMissing`.

**Cause.** The test holds one scrape for seven simulated minutes. A replica that has paused a faulty firm's link sees its close about 0.1 s after the others, in two of three
bursts. A scrape in that interval showed different session counts, and the alert needs two minutes of that. Every gauge in those tests had the same race.

**Fix.** `AlertRecorder.check_alerts` replaces an unexpected scrape for up to 15 s, the shortest `for` of the rules. The expected sets are unchanged. A state that lasts longer still
fails the test, and so does any unexpected increase of a counter, because the next scrape contains it.

**Tests.** `test_alerts.py`.

**Review,** by a model that did not write the change: the retry hid a transient `SlotlogDiskFull`, which has no `for`. That alert now fails the test at once.
