# `tail --output` ignored the missing end of the archived output

**Found by.** An independent test of the archive fixes, by a model (reproduction
`tail_output_ignores_missing_end_of_archive`).

**Symptom.** It printed 400 of 600 messages, and exited with 0.

**Cause.** It found a gap only by the sequence of a later message.

**Fix.** It also fails if the archive lacks certified output after the last message.

**Tests.** `test_output_is_archived_before_it_is_deleted_and_can_be_read`.
