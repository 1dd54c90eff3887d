# A firm that omitted a member changed the view while verification was slow

- **Found by:** the test of [another bug](bug-only-firm-of-lane-changes-view.md) after its fix, in 2 of 20 runs on a busy host.
- **Symptom:** A replica left the view because "signed orders wait" for a correct member.
- **Cause:** The omitted member verifies a resend only after a peer has forwarded it, and a sample allowed half a delay threshold for that.
  The threshold follows the pauses of the lane and ordering threads, but not those of the verifier.
- **Fix:** A signed sample allows the time that this replica took to verify the same resend, if that is longer, up to one failure timeout.
- **Cost:** A liar can add that time to a signed order without being replaced. The censorship timers are unchanged.
  Samples end in order, so one slow verification also postpones the lane's next signed samples by up to that time, and those that have
  committed by then count as prompt. This follows from the code and was not measured. A liar profits only while slow verifications recur.
- **Test:** `LatencyBound.FirmThatOmitsAMemberCausesNoViewChangeWhileEveryVerifierIsSlow`.
