# Sessions with outdated keys kept another firm's session from opening

- **Found by:** An independent test of [an earlier fix](bug-restart-loses-attachments.md), by a model (reproduction `outdated_keys_block_valid_session`).
- **Symptom:** Behind 320 sessions with outdated keys, a valid session of the same `Client` opened after 25 s.
- **Cause:** Replicas answer only ten such attachments per second, and the unanswered ones filled the link's limit of 64.
- **Fix:** An attachment counts towards that limit for at most 250 ms.
- **Test:** `ClientTest.BoundsTheUnansweredAttachesOfALink`.
