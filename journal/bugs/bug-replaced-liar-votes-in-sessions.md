# A replaced liar's claims formed a quorum with the next liar's

**Finder.** Independent tests of the clients and of suspected faults, by models.

**Symptom.** One replica lied and was replaced. When a second one later told the same lie, a client reported a commit
that the log did not have, or ended all its sessions as superseded.

**Cause.** A session kept each replica's committed acknowledgments, generation, history digest and reports across
links and keys.

**Fix.** A replica votes only while its link is open and has the key that `cluster.toml` pins.
`Session::handle_disconnect` forgets its claims, and keeps what two replicas had agreed on. The same holds for the
durable index and for an `OutputReader`'s copies. Forgetting at the next connection would be too late, because the
successor may never connect. The dialer thread checks the file once per second, which costs one `stat` per link. A
client whose file is old, and whose link to the replaced process stays open, cannot know of the replacement.

**Test.** `PreparedOrderTest.CommittedAcknowledgmentDoesNotOutlastItsLink`, `ReportDoesNotOutlastItsLink` and
`AgreedReportOutlastsItsLinks`.
