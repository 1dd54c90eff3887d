# An archive outage filled the volumes of the engines for good

**Found by.** An independent test of the archive fixes, by a model (reproduction `full_engine_volume_never_drains`). The
hold of unarchived output had introduced it.

**Symptom.** After the outage no engine could delete anything, and no firm got output.

**Cause.** The replica replaced `archive-from-index` through a temporary file on the full volume.

**Fix.** It overwrites that file in place, and creates it, `archiving/` and `partition` before they are needed.

**Tests.** `test_archiving_allocates_no_file_on_the_disk_of_the_engine`.
