# A restart lost a rate limit's exemptions (partly fixed)

- **Found by:** A review of the [exemption](bug-rate-limit-stalls-busy-firm.md), by a model. No release had it.
- **Symptom:** In the simulator, a firm caused a view change by sending eight exempt windows to one replica after another had restarted.
- **Cause:** The first replica forwarded and timed them without charge, and the restarted one refused them as a liar's.
- **Fix:** After a start, a replica exempts one window per session from its peers' buckets, but not from the firm's own.
- **Open:** If all three replicas restart while a correct firm's exempt window is outstanding, as in a halt, the firm repays that
  window: its next orders wait up to 256 / limit seconds. Exempting a window at each start would let every firm exceed
  its limit again. An exact fix has to store the ranges in the session table, whose bytes the checkpoints of 0.3.0 sign.
  The index of the command would suffice, because a session's history shows how many orders have committed since. It needs a new section of the registry, for
  commands that carry a mark, so that earlier logs keep their bytes. This was not built. Using the last command's index alone fails after any other command, such as `hand-over`.
- **Test:** `RateLimit.ExemptWindowsCauseNoViewChangeAfterARestart` and, expected to fail, `ExemptWindowSurvivesARollingRestart`.
