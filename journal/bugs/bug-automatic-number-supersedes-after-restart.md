# An automatic session number superseded a running client after a restart

- **Found by:** An independent test of the core, by a model (reproductions `core_automatic_number_supersedes_after_restart` and `core_automatic_number_supersedes_after_key_rotation`).
- **Symptom:** After a restart of the replicas, or a rotation of the key that a shared link used, another host's new session ended the running ones.
- **Cause:** A replica reported each slot without a link as abandoned, also before its client had redialed.
- **Fix:** After its start, a replica reports an unheard open session as in use for 750 ms. Each returning session extends that, up to 5 s. The same holds until the reconnect deadline of a link that a void key or the replica's pause has closed.
  Any other closed link still frees the number at once, so that a restarted process need not wait.
- **Cost:** In that period an automatic number waits, and an open with `may_supersede = false` ends as `kSuperseded`.
  Withholding the answer instead would have delayed the gateway's logins, whose sessions also probe.
- **Test:** `RestartedLaneTest.SessionIsNotAbandonedWhileClientsAreReturning` and `LinkLossTest.SessionIsNotAbandonedWhileItsClientReplacesAVoidKey`.
