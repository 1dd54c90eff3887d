# A subscriber's key got only 4,096 streams

- **Found by:** an independent test of the connectors, by a model (reproduction
  `subscriber_key_is_limited_to_4096_streams`).
- **Symptom:** 704 of a reader's 4,800 streams were rejected, although a reader carries 16,384.
- **Cause:** The engines' limit for keys other than a firm's was lower, and undocumented.
- **Fix:** It is 32,768, and documented.
- **Test:** `test_subscribers_key_reads_over_4096_streams`.
