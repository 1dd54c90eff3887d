# A market's gateway rejected drop-copy users outside partition 0

- **Found by:** an independent test of the connectors, by a model (reproduction
  `connectors_drop_copy_fails_beyond_partition_0`).
- **Symptom:** With the firm's key and without `subscriber-0`, only partition 0 accepted the login.
- **Cause:** The gateway looked for the firm's key in the partition's directory, but a market has it only in its own.
- **Fix:** That lookup, and the two others of the gateway's commands, take the path from the configuration.
- **Test:** `test_gateway_has_a_port_for_each_partition`.
