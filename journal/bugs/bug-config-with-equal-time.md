# A new `cluster.toml` with the same size and modification time was never read

**Finder.** An independent test of the operator's tools, by a model.

**Symptom.** After `replace-node memnode-1` and a deployment that normalizes modification times, no node took the new
key.

**Cause.** The file's version was its size and modification time.

**Fix.** The version is the inode, the change time and the size.

**Test.** `LiveConfigTest.ReadsAFileWithTheSameSizeAndModificationTime`.
