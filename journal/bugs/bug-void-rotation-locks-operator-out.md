# A void second rotation locked the operator out

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** `halt` and `rotate-key` failed after a recovery or failover.
- **Cause:** The kept log named a key whose file the void rotation had overwritten.
- **Fix:** A rotation keeps the operator's previous key file. After a recovery, `rotate-key` also tries the latest four.
  A successor cluster gets the one that its log names.
- **Test:** `test_void_second_rotation_of_the_operator_key_is_repeated` in
  `tests/cluster/test_repeated_key_commands.py`.
