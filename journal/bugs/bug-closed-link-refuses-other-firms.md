# One firm's key rotation made a client refuse another firm's orders

- **Found by:** An independent test of the clients' records, by a model (reproduction `closed_link_refuses_other_firms`). No release has the bug.
- **Symptom:** With reports 200 ms apart, `rotate-key` for firm 1 made `submit()` return `kUnavailable` for firm 0, on other links, in about half of the rotations.
- **Cause:** Any closed link counted as evidence against its replica, and cancelled the silence that the replica had announced on the other links.
- **Fix:** Only a client's last link to a replica counts. A replica that exits closes all of them.
- **Test:** `ClientTest.ClosedLinksOfOneFirmAreNoEvidenceAgainstTheReplicas`.
