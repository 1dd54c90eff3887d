# A subscriber on a slow link, or with rare polls, never advanced

**Finder.** Independent tests of the links and of the clients, by models.

**Symptom.** After one outage of 1.2 s, a standby at 100 Mbit/s or `tail` at 10 Mbit/s saturated its link and got no
further entry. A network subscriber that polled once per second got none at all.

**Cause.** A second of silence started a new stream with a new credit window, queued behind the old stream's data. If
one window took over a second to drain, each stream was abandoned before its first message arrived.

**Fix.** Silence no longer abandons a stream. The subscriber repeats its `Subscribe` with the same id, which a replica
that has the stream treats as a `Credit`. Only a detected loss, a malformed message or a new link starts a new stream.
Renewing the timer on ignored messages was rejected: one message can itself take over a second. The wire format is
unchanged.

**Test.** `test_slow_subscribers.py`.
