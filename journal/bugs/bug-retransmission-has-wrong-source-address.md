# Retransmissions came from another address than the request's

- **Found by:** an independent check of reported faults, by a model (reproduction
  `retransmission_has_wrong_source_address`).
- **Symptom:** With `--request-host 0.0.0.0`, a connected socket got no answer from a second address.
- **Cause:** The kernel chose the source by the route.
- **Fix:** The answer carries the request's `IP_PKTINFO` or `IPV6_PKTINFO`.
- **Test:** `test_answer_to_a_request_comes_from_the_requested_address`.
