# A brief network cut ended a reader's streams

- **Found by:** an independent test of the connectors, by a model (reproduction
  `connectors_network_cut_rejects_streams`).
- **Symptom:** After 9 of 48 cuts of under 3 s, up to 144 of a reader's 200 streams ended as `kRejected`.
- **Cause:** The reader dialed again before the engines had dropped its old links, whose streams still counted against
  the firm's 256. Two refusals were final.
- **Fix:** For 10 s after a new link, a refusal to resume an open stream is retried and does not count. A key that lost
  its access during the cut is therefore rejected up to 10 s later, and reads nothing meanwhile. Letting the engine hold
  such requests would have cost the other firms its time.
- **Test:** `test_stream_resumes_once_other_links_release_the_limit_of_its_key`.
