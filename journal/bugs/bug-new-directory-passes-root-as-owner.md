# Nodes that root started together could leave a file to root

- **Found by:** CI, in `test_other_commands_leave_the_files_to_the_service`.
- **Symptom:** `run/memnode-0.lock` belonged to root in the service user's directory.
- **Cause:** One node had created `run`, but not yet changed its owner, when another created its lock file there.
- **Fix:** The directory gets its owner under a temporary name, and is then renamed.
- **Test:** `FileOwnerTest.NewDirectoryIsNeverVisibleWithRootAsItsOwner`.
