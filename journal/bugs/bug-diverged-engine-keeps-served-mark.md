# A diverged engine could stop with a mark of served output

- **Found by:** `SnapshotTest.ARestartReplaysASnapshotThatAPeerDisputes`, which failed under TSan in one `make test` and in 1 of about 180 repeats. The corrected program was refused as contradicting its served output.
- **Cause,** inferred from the code: an engine that diverges before it starts serving stores its mark then, and clears it only in its next step. The test stops it in between.
- **Fix:** `start_serving()` clears the mark at once. The failure is too rare to confirm that by repeats.
