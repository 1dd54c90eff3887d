# After a disconnect entry, each session took its firm's whole rate limit

- **Found by:** An independent test of the core, by a model (reproduction `core_rate_limit_overshoots_after_disconnect`).
- **Symptom:** Clients accepted twice the limit, and those orders waited up to 2.9 s.
- **Cause:** A disconnected session had no share until its next order, and no replica announced that change.
- **Fix:** It has a share while its heartbeats arrive, and the first one announces the new shares.
- **Test:** `Administration.DisconnectedSessionCountsOnlyWhileItIsHeard`.
