# A session that moved to the next number never connected

**Finder.** An independent test by a model: four processes per firm, each with its own copy of the key file, started simultaneously.

**Symptom.** On shared memory, 19 of 128 processes refused every order until their timeout, with "connecting" for all three replicas of a healthy cluster.

**Cause.** A session's own links close for good once it has ended. If the periodic maintenance read the report that the number was in use, it closed
them before the client started the next number on them.

**Fix.** The links stay open while a session waits for its next number.

**Test.** `test_simultaneous_processes_all_get_a_number`. It depends on a race, so it does not fail in every run without the fix.
