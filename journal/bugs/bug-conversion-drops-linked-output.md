# The conversion of an engine's files dropped a linked output directory

- **Found by:** A model, by reading.
- **Symptom:** With `engine/output` as a relative symbolic link, an engine that was upgraded from 0.3.0 started without its output. The files stayed on the volume, unconverted.
- **Cause:** The conversion moves that name one level down, where the link dangles, and took the directory for absent.
- **Fix:** It refuses a link or a mount point at or below `output` and `snapshots` before it changes anything.
- **Test:** `test_linked_output_directory_is_refused_until_it_is_replaced` in `tests/cluster/test_engine_migration.py`.
