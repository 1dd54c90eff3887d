# A slow link carried the missing log twice

- **Found by:** An independent test of late changes, by a model (reproduction `matrix.py` with `lag=20mbit`).
- **Symptom:** A replica lacked 24 MB on a link of 20 Mbit/s, which take 13.7 s: the ring's tags add a third, and TLS and TCP 6%. Beside a stalling liar, nothing committed for 26 to 35 s.
- **Causes:**
  1. Pongs waited behind the batches, or were dropped, so the source counted as silent. The replica cancelled its requests, discarded their responses, and asked the other peer too.
  2. Each view change ended the pause of the second peer, and the liar caused five per second.
  3. Two equally fast peers took turns as the primary, and a new primary earned no pause for the batches that had promoted it.
- **Fix:** A source whose batches arrive is not silent, and only its timeout ends a request. A view change limits the pause to the age of the round. A new primary earns its pause at once.
- **Result:** After a crash the log stops for 14.2 to 14.7 s, as before, which is the transfer time: 5% of the batches arrive twice. One run of 11 s, on an overloaded host, did not repeat.
  Beside the liar it stopped for 20 s in one run, and for over 20 s in two that ended then, although under a tenth of the batches now arrive twice:
  the messages of its view changes took 40% of the link, and their losses slow TCP. A liar can also flood the link, so no rule of the fetch bounds that.
- **Tests:** `tests/simulation/scenarios/slow_link_catch_up_test.cpp`. The peers sent 1.9 to 2.0 bytes per byte of the log beside the liar, and now send 1.1 to 1.3.
