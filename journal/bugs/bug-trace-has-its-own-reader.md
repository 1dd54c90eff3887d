# A trace was refused in formats that other tables accept

**Found by.** A review of the known bugs, by a model.

**Symptom.** `bench --trace` refused CR line endings, semicolons and tabs. By reading, `import-gateway-users` took a pipe for an empty file.

**Cause.** Traces, users and moves each opened and split their files in their own way.

**Fix.** All three use `TableReader`, which reads line by line. Only the row of `move-keys` keeps its own pattern, which refuses a row with several separators. The build no longer needs `libfccp-dev`.

**Tests.** `Trace.AcceptsFilesAsPeopleSaveThem`, `Trace.NamesTheCauseOfAnError`.
