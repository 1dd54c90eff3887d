# `--remove --disconnect` left a removed user connected

**Symptom.** `gateway-user NAME --remove` leaves a logged-in connection open, as documented. Repeating the command with `--disconnect` added
failed with "there is no user NAME", and the connection could still trade. `--disconnect` alone worked.

**Cause.** `remove_user()` required an active user, although the log applies a disconnection to removed users too.

**Fix.** With `--disconnect`, it requires only that the log knows the user. `--remove` alone still refuses a removed user.

**Test.** `test_removed_user_can_be_disconnected` in `tests/cluster/test_gateway_operation.py`. Its second case failed before the fix.
