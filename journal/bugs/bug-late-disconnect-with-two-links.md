# A disconnect was 5 s late if one member had no link

- **Found by:** An independent check of clients' histories, by a model.
- **Symptom:** A killed client that had reached two of three members got its entry after `disconnect_timeout_us`, not
  after 250 ms.
- **Cause:** Every member must derive the entry, and the third saw no link close.
- **Fix:** The leader echoes its disconnects too. A member that has no link for the session derives the entry at a
  peer's echo, but not within 250 ms of its own start.
- **Test:** `test_client_with_two_links_is_disconnected_promptly` in `tests/cluster/test_client_edge_cases.py`, and
  `LinkLossTest`.
