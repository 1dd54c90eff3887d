# A current replica cannot always show that it is (open)

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** While a liar leads an idle pair in a halt, `resume` and the queries time out. With two memory nodes down,
  queries time out after one replica pauses. Pongs that a liar delays by 1 s make engines report `lagging`.
- **Cause:** A replica answers only with a bound from both peers or two memory nodes. A non-member's second bound needs
  a match in its view, which an idle pair lacks. The fix of stale answers introduced this, and stays, because those
  answers were wrong.
- **Fix:** None yet. A member could suspect a partner that does not match the view's start, or a command could take its
  number from unconfirmed answers.
- **Test:** `CommitBounds.NonMemberOfALiarsIdlePairBecomesCurrent`, expected to fail. The other two symptoms have none.
