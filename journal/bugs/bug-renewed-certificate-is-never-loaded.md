# A certificate whose key became readable later was never loaded

- **Found by:** an independent test of the connectors, by a model (reproduction `renewed_certificate_is_never_loaded`).
- **Symptom:** After one warning the gateway kept the previous certificate until it expired.
- **Cause:** A failed load was repeated only after a change of a modification time, which `chown` leaves alone.
- **Fix:** It is repeated each second, with one warning per cause.
- **Test:** `test_gateway_retries_a_certificate_and_keeps_a_valid_one`.
