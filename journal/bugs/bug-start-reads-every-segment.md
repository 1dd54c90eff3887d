# A start read both ends of every segment

- **Found by:** a review of the promises, by a model.
- **Symptom:** The time of a restart grew with the retained log.
- **Cause:** The check for [foreign](bug-foreign-segments-are-served.md) and void segments could not tell which files an operator had copied.
- **Fix:** A start skips the leading segments whose inodes last changed before the previous start, or in log order before the
  newest table. It checks all files if the others do not continue them, and in a copy of the directory.
- **Limit:** A file with an ordinary name can go unchecked if the [wall clock was set back](bug-backdated-segment-is-not-checked.md).
  Listing and `lstat` still take one step per file.
- **Later:** [The manifest](../node-manifest.md) replaced the change times. `ListedSegmentsTest.StartReadsOnlyTheEndsOfListedSegments` bounds the reads.

Medians of five starts after `kill -9`, until the threads run, with segments of 256 KiB, on a 32-vCPU virtual machine
with a load average of 120:

| Code | Reads, 226 segments | Reads, 2,010 segments | Time, 226 segments | Time, 2,010 segments |
|---|---|---|---|---|
| 0.3.0 | 203 | 199 | 221 ms | 141 ms |
| Before the fix | 847 | 6,213 | 274 ms | 611 ms |
| After it | 178 | 192 | 179 ms | 128 ms |
