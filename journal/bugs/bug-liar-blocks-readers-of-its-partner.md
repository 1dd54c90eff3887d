# A liar kept its partner from serving readers

**Found by.** An independent test of the core, by a model.

**Symptom.** A pair's lying member inflated its committed position. Its partner refused all subscribers, and
that engine served no firm.

**Cause.** The [catch-up check](bug-outdated-registry-judges-keys.md) counted only working peers, and a
non-member never works.

**Fix.** A working member also counts the pong of a peer that knows no later view, because only a later view
commits without it. A liar can still understate its position to a replica that is behind, which then judges
keys too early.

**Tests.** `Failover.PongOfTheNonMemberConfirmsTheLogOfAPairMember`.
