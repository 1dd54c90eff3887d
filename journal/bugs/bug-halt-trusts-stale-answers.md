# `halt` succeeded while trading stayed open

**Finder.** Independent tests of operations, recorded histories and suspected faults, by models.

**Symptom.** `halt` printed the previous halt's index and logged nothing when two replicas were behind, when one was
behind and one lied, or when a timed-out `resume` was still pending.

**Cause.** `halt` and `resume` returned early if two replicas reported the requested state.

**Fix.** Both always commit. A repeat leaves the state and the printed index unchanged, and adds entries to the log.
Key rotations lost the same shortcut, except that of the operator's own key, which cannot commit twice. `show-firm`
and `close-day --wait` only read, and have [their own fix](bug-liar-repeats-stale-answer.md).

**Test.** `test_repeated_command_succeeds_only_on_its_own_commit`.
