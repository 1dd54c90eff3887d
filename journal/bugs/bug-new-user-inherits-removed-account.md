# A new user inherited a removed user's session number

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** The new user's login disconnected the removed one, and its tokens counted as used.

**Cause.** The highest number without a user file was free.

**Fix.** A `.removed` file reserves the number for its last user. Only `--session` gives it to another.

**Tests.** `test_new_user_does_not_inherit_the_account_of_a_removed_one`.
