# A resend with a last day causes view changes during a rolling upgrade

**Found by.** An independent test of the fixes, by a model.

**Symptom.** While one replica ran 0.3.0, a firm's resends with a `last_day` caused 18 view changes in 10 s. No loss was seen.

**Cause.** An upgraded replica forwards the resend, and 0.3.0 suspects it for a malformed message.

**Fix.** None yet. The signature covers the field, so a forwarder cannot omit it. A second signature without it would let a
liar commit the orders in the next day. Replicas do not know their peers' releases, and exempting a peer that claims 0.3.0
would let a liar censor the gateways. A fix needs a logged decision that all replicas are upgraded. The field stays, because
orders in the wrong day are worse.

**Test.** `Administration.PeerOfUnknownReleaseGetsNoLastDay`, which is expected to fail. It shows only the forwarding.
