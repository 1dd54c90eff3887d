# A read error damaged a restored segment with void entries

- **Found by:** a review of the code, by a model.
- **Symptom:** After a transient EIO during a start, the log's segment had a page of zeros. Only the `.void` file had the entries.
- **Cause:** `remove_void_batches` copied an unreadable page as zeros.
- **Fix:** The start fails with the error and leaves that file unchanged. If the error is permanent, the operator must remove
  the file, as for damage at its last valid batch.
- **Test:** `test_a_read_error_does_not_damage_a_segment_with_void_entries`.
