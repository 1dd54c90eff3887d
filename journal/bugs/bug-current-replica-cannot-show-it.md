# A liar in an idle pair blocked every command

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** While a liar led an idle pair in a halt, `resume` and the queries timed out.
- **Cause:** Since the [fix of stale answers](bug-liar-repeats-stale-answer.md), a replica needs a bound from both peers or two memory
  nodes. The non-member's second bound needs a position of its view, and the liar withheld its vote for the start.
- **Fix:** A member whose periodic read shows no such position on two nodes writes the start's certificate, as the signed path always
  does. Suspecting the partner would cost a view change for a lost vote, and numbering commands from unconfirmed answers would
  leave the queries blocked.
- **Cost:** One write. With this liar, answers start up to 1 s after the view.
- **Test:** `CommitBounds.NonMemberOfALiarsIdlePairBecomesCurrent`, and the mutation `idle_pair_stores_no_certificate`.
