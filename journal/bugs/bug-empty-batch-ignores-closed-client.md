# An empty batch succeeded on a closed Python client

**Found by.** A lead from an independent test of clients, by a model. The test below reproduced it.

**Symptom.** `submit_batch(session, [])` after `close()` returned 0 instead of raising `InputError`.

**Cause.** The package relied on the C function to refuse a null client, which it checks only per order.

**Fix.** The method checks the handle.

**Test.** `test_invalid_arguments_raise_errors`.
