# `resume-firm` revived a void session

- **Found by:** An independent check of clients' histories, by a model.
- **Symptom:** A session with outstanding orders went from `kClosing` back to `kOpen`, and accepted orders although the
  replicas were closing it.
- **Cause:** The session followed the firm's current status, but a suspension makes it void permanently.
- **Fix:** `SessionReports` never returns to an active status.
- **Test:** `SessionTest.ResumeDoesNotReviveTheSessionOfASuspendedFirm`.
