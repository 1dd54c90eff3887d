# Most `Client` objects of a process missed a replacement

- **Found by:** an independent test of the clients, by a model (reproduction `clients_of_one_process_miss_replacement`).
- **Symptom:** After 60 s, only 4 of 8 had reached the new replica.
- **Cause:** An object skipped its check if another had just checked the same `cluster.toml`, so it never read the
  stored changes.
- **Fix:** A check covers only objects that also have as many membership changes as it found. A time per object would
  have cost one check for each of thousands of connectors per second.
- **Test:** `ConfigReaderTest.RecentCheckCoversOnlyObjectsThatHaveItsMembershipChanges`.
