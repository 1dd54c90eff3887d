# Rotating the engines' keys in turn ended all streams

- **Found by:** an independent test of the connectors, by a model (reproduction `engine_key_rotations_end_streams`).
- **Symptom:** After the third rotation the gateway disconnected its users, and the publisher exited.
- **Cause:** The process treated a key mismatch as final if any check of the membership had run since an earlier
  failure, even before the change existed.
- **Fix:** The follower reports when its latest check began, and a dialer's mismatch is final only if that was after the
  mismatch. A key that is really wrong is therefore reported up to about 3 s later.
- **Test:** `HandshakeTest.WrongAcceptorIsFinalOnlyAfterALaterCheckOfTheMembership`.
