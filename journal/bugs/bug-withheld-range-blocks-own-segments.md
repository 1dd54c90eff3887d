# A peer that withheld its range blocked the reuse of own segments

- **Found by:** a review of the code, by a model.
- **Symptom:** If one peer had nothing older and the other named a range without sending it, entries on the replica's
  own disk stayed unreadable, and `backfilling` stayed true.
- **Cause:** The replica copied its own segments only after both peers had denied having older ones.
- **Fix:** It also tries them after any failed attempt, once for each range, without changing the peers' turns.
- **Remaining:** Without such segments, `backfilling` stays true until retention needs no older entry. The replica cannot
  tell a false range beside a true denial from a delayed range beside a false denial, and ending the backfill in the
  second case would let `wait-healthy` pass without the retained entries. `Backfill.EndsIfOnlyAFaultyPeerNamesARange`
  is expected to fail. `status` names that peer as `backfill_source`, and so does the error of `wait-healthy`
  (`ClusterStatus.NamesTheOnlySourceOfABackfill`).
- **Test:** `Backfill.UsesItsOwnSegmentsIfAPeerWithholdsItsRange`. It was not run on real processes.
