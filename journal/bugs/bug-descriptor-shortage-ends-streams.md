# An engine without free descriptors reported output as lost

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** The engine skipped stored messages, so a stream stalled or ended as `kNotRetained`.

**Cause.** Every read error counted as damage.

**Fix.** A read that fails with EMFILE, ENFILE or ENOMEM is repeated.

**Tests.** `test_engine_without_free_descriptors_retains_its_output`.
