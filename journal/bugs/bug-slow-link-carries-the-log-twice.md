# A slow link carried the missing log twice

- **Found by:** An independent test of late changes, by a model (reproduction `matrix.py` with `lag=20mbit`).
- **Symptom:** A replica lacked 24 MB on a link of 20 Mbit/s, which take 10 s. When another replica failed, nothing committed for 14.6 s after a crash, and for 26 to 35 s beside a stalling liar.
- **Causes:**
  1. Pongs waited behind the batches, or were dropped, so the source counted as silent. The replica cancelled its requests, discarded their responses, and asked the other peer too.
  2. Each view change ended the pause of the second peer, and the liar caused five per second.
  3. Two equally fast peers took turns as the primary, and a new primary earned no pause for the batches that had promoted it.
- **Fix:** A source whose batches arrive is not silent, and only its timeout ends a request. A view change limits the pause to the age of the round. A new primary earns its pause at once.
- **Result:** On real links, 11 s after a crash. Beside the liar it is 20 s or somewhat more, although under a tenth of the batches now arrive twice:
  the messages of its view changes took 40% of the link, and their losses slow TCP. A liar can also flood the link, so no rule of the fetch bounds that.
- **Tests:** `tests/simulation/scenarios/slow_link_catch_up_test.cpp`. The peers sent 1.9 to 2.0 bytes per byte of the log beside the liar, and now send 1.1 to 1.3.
