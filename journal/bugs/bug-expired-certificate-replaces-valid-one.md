# An expired certificate replaced the gateway's valid one

- **Found by:** an independent check of reported faults, by a model (reproduction
  `expired_certificate_replaces_valid_one`).
- **Symptom:** Every new login failed.
- **Cause:** OpenSSL checks no dates when it loads a server's chain.
- **Fix:** The gateway keeps a valid chain while any certificate of the new one is outside its period. The expiry metric
  is that of the chain's first expiry.
- **Test:** `test_gateway_retries_a_certificate_and_keeps_a_valid_one`.
