# An unreadable user file counted as a wrong password

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Reject code `A` for a correct password.

**Cause.** An I/O error was handled as an unknown user.

**Fix.** It gives reject code `S`.

**Tests.** `test_invalid_user_file_is_neither_a_wrong_password_nor_a_user`.
