# `move-keys` accepted a padded key

**Found by.** An independent test of users' reports, by a model (reproduction `quoted_padded_key_is_not_moved`).

**Symptom.** A quoted symbol with trailing spaces was moved as another key, and the symbol stayed.

**Cause.** Only unquoted keys were trimmed.

**Fix.** A key that starts or ends with a space is an error without `--hex`.

**Tests.** `test_key_with_padding_is_refused` in `tests/cluster/test_routing_checks.py`.
