# A fall-back to 0.3.0 changed output that 0.2.0 had delivered

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A cluster went from 0.2.0 to this release, and to 0.3.0 before its next snapshot. The engines started, and served
thousands of other messages under delivered sequences.

**Cause.** Both releases write format 2, and 0.3.0 ignores the last legacy index. It replays the entries of 0.2.0 by its own rules.

**Fix.** If 0.3.0 never ran the engines, the header of snapshot 0 has the index 2^64 - 1. Release 0.3.0 refuses that before it changes a file.
A higher format version would also have ended the fall-back of clusters that came from 0.3.0.

**Cost.** Such engines cannot go to 0.3.0, also after a later snapshot. Release 0.3.0 still replays by its own rules in an empty engine directory.

**Tests.** `test_release_0_3_can_open_only_engines_that_it_has_replayed` checks the header. The finder's script ran 0.3.0 itself.
