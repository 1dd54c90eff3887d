# The feed never resumed after its interface was created again

- **Found by:** an independent check of reported faults, by a model (reproduction
  `publisher_stays_silent_after_interface_returns`).
- **Symptom:** The publisher kept running, and dropped every packet.
- **Cause:** Its socket held the former interface's index.
- **Fix:** After a failed send, other than for a full socket, it opens the socket again, at most once a second.
- **Test:** `test_feed_resumes_on_an_interface_that_is_created_again`.
