# An `export` that retention overtakes times out with one replica down (open)

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** It times out instead of starting again.
- **Cause:** Not confirmed.
- **Fix:** Not attempted.
- **Test:** None.
