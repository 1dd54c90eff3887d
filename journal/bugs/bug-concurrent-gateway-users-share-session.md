# Concurrently added users shared a session number

**Found by.** An independent test of operations, by a model.

**Symptom.** Two parallel `gateway-user` commands gave two users number 7, so each login disconnected the
other.

**Cause.** No lock covered the choice of the number and the write of the file.

**Fix.** The command locks `gateway-users/`.

**Tests.** `test_concurrently_added_users_get_different_sessions`.
