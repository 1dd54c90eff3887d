# `recover` reported damage as a lie

- **Found by:** an independent test of operations, by a model.
- **Symptom:** One flipped bit gave "the committed logs diverge".
- **Cause:** An unreadable batch counted as a different one.
- **Fix:** The position is read from another replica with the same prefix.
- **Tests:** `DamageAtTheTipOfAShorterLogIsNoDivergence`.
