# A hung session kept its number if its last entry was a disconnect

- **Found by:** An independent test of the core, by a model (reproduction `core_hung_session_keeps_number_after_disconnect`).
- **Symptom:** A session with `may_supersede = false` could never take that number.
- **Cause:** The replicas stopped counting the silence of such a session, which a heartbeat had reset.
- **Fix:** They keep counting, and omit only the second entry.
- **Test:** `Administration.DisconnectedSessionCountsOnlyWhileItIsHeard`.
