# An unreadable user file counted as a wrong password

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Reject code `A` for a correct password.

**Cause.** An I/O error was handled as an unknown user.

**Fix.** It gives reject code `S`.

**Tests.** `test_unreadable_user_file_is_not_a_wrong_password`.
