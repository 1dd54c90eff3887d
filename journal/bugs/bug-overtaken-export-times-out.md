# An `export` that retention overtook timed out with one replica down

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** It timed out instead of starting again. A quorum `Subscriber` and a standby waited in the same way.
- **Cause:** The two streams ended at different indexes. The one that was ahead had unmatched entries, so its error was never read.
- **Fix:** While one replica has trimmed the next index and another is disconnected, the reader asks the third for that index again
  once per second. The error still needs two replicas.
- **Test:** `OvertakenSubscriberTest`, and the mutation `source_that_is_ahead_is_not_rewound`.
