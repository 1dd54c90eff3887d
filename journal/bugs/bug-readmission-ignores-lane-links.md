# A replica was readmitted although a lane's link was closed

- **Found by:** an independent test of the core, by a model, as a lead that it could not repeat. Reproduced only in the simulator.
- **Symptom:** While one connection between two replicas was half closed, the view changed every 0.4 s, and with `durability = "disk"` orders waited up to 1.5 s.
- **Cause:** Pings use the ordering link, and at a low rate a non-member keeps up by fetching. So it was readmitted, and each full view stalled for a failure timeout.
- **Fix:** Each lane reports whether it has its links to both peers, and a replica signs no full view until all of its lanes have. One end's knowledge suffices.
- **Limit:** A link that loses its packets counts as open until an end closes it, which takes up to 3 s.
- **Test:** `MembershipRules.ReplicaIsNotReadmittedWhileEitherEndLacksALaneLink`.
