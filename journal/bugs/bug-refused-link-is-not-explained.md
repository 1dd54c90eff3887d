# `explain_refusal()` omitted a refused link

- **Found by:** an independent test of the clients, by a model (reproduction `refused_link_is_not_explained`).
- **Symptom:** A session stayed `kOpening` without a word of `firm_link_memory_bytes`.
- **Cause:** Connection errors were added only if the whole `Client` was unavailable.
- **Fix:** An opening session reports the failures of its own links.
- **Test:** `test_refused_link_is_explained_beside_a_working_one`.
