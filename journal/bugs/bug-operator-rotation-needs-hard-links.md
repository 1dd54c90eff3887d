# Rotating an operator's key needed hard links

- **Found by:** a review of the code, by a model.
- **Symptom:** Without them, `rotate-key` failed after its commit and left the retired key in the key file.
- **Cause:** The former key was kept as a hard link. No release had this.
- **Fix:** It is an atomic copy with the same owner and mode.
- **Test:** `test_operator_key_is_rotated_without_hard_links`.
