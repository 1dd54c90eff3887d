# A liar can hide a standby's lag (open)

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With a liar and a cut-off replica, a standby that was 1,000 orders behind reported 0.2 s.
- **Cause:** The lag trusts any two committed indexes. A replica confirms that it is current only as of the opening of a
  link.
- **Fix:** Not attempted.
- **Test:** None.
