# A rejected login claimed that the engines had not answered

**Symptom.** A user of a stream that the engines do not list, or a drop-copy user of a revoked firm, was rejected at the login timeout with
`fewer than two engines have answered`, although all three were healthy and had refused the stream.

**Cause.** The gateway reopens a rejected stream until the timeout, because the engines may not have applied a new key yet. At the timeout it described the
newest attempt, which usually had no answer yet.

**Fix.** It keeps the cause of the last rejection until a stream opens.

**Test.** `test_login_to_an_unknown_stream_is_rejected_with_the_cause`.
