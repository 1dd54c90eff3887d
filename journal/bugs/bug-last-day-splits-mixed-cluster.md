# A resend with a last day causes view changes during a rolling upgrade

**Found by.** An independent test of the fixes, by a model.

**Symptom.** While one replica ran 0.3.0, a firm's resends with a `last_day` caused 18 view changes in 10 s. No loss was seen.

**Cause.** An upgraded replica forwards the resend, and 0.3.0 suspects it for a malformed message.

**Fix.** A ping's time has a random offset, whose top two bits 0.3.0 never sets together. An upgraded replica sets them, and forwards
no such resend to a peer whose pings lack them. The censorship timer still runs, so a liar gains nothing from claiming 0.3.0. A client that
also sends its orders unsigned to all replicas, as the library does, now causes no view change instead of 41 in 10 s.

**Left open in 0.3.** If the old replica lacks the unsigned order, it is excluded so that the order can commit: a faulty firm caused 7 to 12 view
changes in 10 s. The signature covers the field, so a forwarder cannot omit it. A second signature without it would let a
liar commit the orders in the next day. Exempting a peer that claims 0.3.0 from the timer would let a liar censor the gateways.
A full fix needs a logged decision that all replicas are upgraded.

**Test.** `Administration.PeerOfTheEarlierReleaseGetsNoLastDay`, whose last check was expected to fail.

**Since 0.4.** Links require one wire version, so no mixed cluster exists.
