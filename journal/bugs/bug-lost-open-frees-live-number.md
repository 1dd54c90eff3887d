# An automatic session number superseded a live session

**Finder.** An independent test by a model: four processes per firm, each with its own copy of the key file, started simultaneously.

**Symptom.** 33 of 512 processes ended as superseded, on both transports, although each took an automatic number.

**Cause.** Two processes find a number free, and both attach. The loser of the open then detaches, which leaves the slot without a link until the
winner attaches again. A replica reported such a slot as abandoned, so a third process opened the next generation. Separately, a reordered report of
an earlier generation could mark the current one as closed.

**Fix.** A slot without a link is abandoned only if its client's link has closed, or it never had a client at that replica. A client ignores whether an
earlier generation is open. The same test then superseded none of 512.

Waiting for the disconnect entry instead was rejected: a restarted process with `may_supersede = false` would be refused for 250 ms.
A loser that is killed before it detaches needed [a further fix](bug-killed-loser-frees-live-number.md).

**Tests.** `test_withdrawn_open_does_not_free_a_live_number`, `ReorderedReportDoesNotFreeASlotThatIsInUse`.
