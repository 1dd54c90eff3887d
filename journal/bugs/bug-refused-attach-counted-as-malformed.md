# A correct client's `Attach` was counted as malformed

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** A replica that had to make room for an added firm counted two `malformed` messages against a correct client.
- **Cause:** Every refused `Attach` counted as malformed. On a shared link, a correct client is refused by a replica that
  lacks the firm's slots or its current key. The cause is from reading the code; no script reproduces it.
- **Fix:** A refused `Attach` counts as `unattached`. Its work is still charged to the link.
- **Test:** `LaneStageTest.DoesNotCountARefusedAttachAsMalformed`.
