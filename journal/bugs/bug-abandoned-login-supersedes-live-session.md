# An abandoned login ended the user's live session

**Found by.** An independent test of connectors, by a model.

**Symptom.** A user gave up on a paused gateway and logged in at another. When the first resumed, the user was
disconnected and its orders were canceled.

**Cause.** The login continued although the client's FIN had arrived.

**Fix.** A login [supersedes no session](bug-half-closed-login-is-rejected.md) if the FIN precedes the opening of its own.

**Tests.** `test_abandoned_login_leaves_a_later_connection_open`.
