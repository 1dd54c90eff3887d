# A replica with no free block never archived

**Finder.** An independent test of the fixes, by a model.

**Symptom.** Expired segments stayed, and the disk remained full. No release had this bug.

**Cause.** The fix that gave every archived segment a unique name created a directory for each hard link.

**Fix.** The replica creates that directory at its start, and removes only the link.

**Test.** `Archiving.NeedsNoNewDirectoryOnADiskThatMayBeFull`.
