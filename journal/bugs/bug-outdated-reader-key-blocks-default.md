# An outdated reader's key file failed `tail --stream` and the publisher

- **Found by:** an independent test of the readers' fixes, by a model (reproduction
  `outdated_reader_key_blocks_default`). No release had it.
- **Symptom:** After `rotate-key reader-0 --public-key`, both failed with a wrong key although the directory had
  `subscriber-0`.
- **Cause:** The default was the first reader's file that existed.
- **Fix:** It is the first one that matches `cluster.toml`. The publisher logs its choice.
- **Test:** `test_former_key_of_a_reader_is_not_the_default`.
