# A subscriber ended instead of following `replace-node`

- **Found by:** an independent test of the clients, by a model (reproduction `subscriber_misses_replacement`).
- **Symptom:** If the new replica started within 2 s at the same address, the subscriber threw `SubscriptionError`.
- **Cause:** The process treated a key mismatch as final if any check of the membership had run since an earlier
  failure, even before the change existed.
- **Fix:** The follower reports when its latest check began, and a dialer's mismatch is final only if that was after the
  mismatch. A key that is really wrong is therefore reported up to about 3 s later.
- **Test:** `HandshakeTest.WrongAcceptorIsFinalOnlyAfterALaterCheckOfTheMembership`.
