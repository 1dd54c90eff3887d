# `get_operator_message()` did not link

**Found by.** An independent test of recorded histories, by a model.

**Symptom.** An undefined reference in any program outside the source tree.

**Cause.** The version script omitted the function, and the examples link a static library.

**Fix.** It is exported.

**Tests.** `test_every_public_function_links`, which fails with that undefined reference if the export is removed.
