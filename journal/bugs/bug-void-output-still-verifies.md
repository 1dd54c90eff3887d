# Output that `accept-build` had made void verified, and was printed

**Found by.** An independent review, by a model (reproduction `void_output_still_verifies`).

**Symptom.** `verify-export` passed such an extract, and `tail --archive --output` printed such messages from the directory of a
stopped engine.

**Cause.** Neither knew of acceptances.

**Fix.** `accept-build` appends a line to `DIR/void-output`, which `verify-export` checks, and both `export` commands print
`output_generation`. Readers of engine files look for an acceptance in the log beside them. A directory without that file still
cannot tell, as with a `cluster.toml` from before a recovery.

**Tests.** `test_extract_with_void_output_does_not_verify` and `test_acceptance_voids_an_uncertified_snapshot`.
