# An abandoned login ended the user's live session

**Found by.** An independent test of connectors, by a model.

**Symptom.** A user gave up on a paused gateway and logged in at another. When the first resumed, the user was
disconnected and its orders were canceled.

**Cause.** The login continued although the client's FIN had arrived.

**Fix.** A login [supersedes no session](bug-half-closed-login-is-rejected.md) if the FIN precedes the opening of its own.

**A second trigger** (reproduction `abandoned_login_supersedes_after_pause`). The socket was checked once, before the session's
queries. After a pause between the two, the session saw the later generation and opened the next before the worker reported the FIN.
Each attempt to open now checks the socket after it has chosen its generation, so it can only lose against a login that follows the FIN.
Aborting opening sessions after a detected pause would leave a race: the pause can end inside `Client::wait()`, and can be short.
The cost is one `poll()` per attempt.

**Tests.** `test_half_closed_login_does_not_supersede`, `test_login_that_is_abandoned_while_its_session_opens_supersedes_nothing`.
