# Root's `init` kept the copied keys and the bundles

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The service's user could not read the clients' keys of a successor cluster.
- **Cause:** `std::filesystem::copy` sets no owner. Nor did `up` for its log files.
- **Fix:** They take the owner of their directory, like every other new file.
- **Test:** `test_successor_leaves_its_keys_and_bundles_to_the_service` in `tests/cluster/test_file_ownership.py`.
