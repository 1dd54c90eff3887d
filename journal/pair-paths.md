# Two commit paths for a pair view

Problem: with one replica down, two replicas cannot outvote a liar, so each commit needs the memory
nodes.

- **Signed.** Both members sign a position and each writes the certificate to passive registers. A
  round costs one signature and one verification on each member, 30 us and 46-82 us here, and
  orders wait for the round in progress and then their own. The leader sends a mark before it signs so
  that both sign at once, and a round covers every batch since the last, so the rate is unaffected.
- **Unsigned.** Both members send each vote to the memory nodes, which report the highest position that
  both sent. It has the fast path's six delays. The price is a trusted node that compares, and a view
  change in which members must re-read until they agree, because a match cannot be shown to a peer.

The unsigned path is the default, since a replica may stay down for hours. `docs/performance.md` has
the current figures of both. The signed path stays selectable, and the simulator draws each in half of
its seeds.

Two defects were particular to the unsigned path. A liar that released withheld votes one at a time
during a view change made the two correct replicas sign different start positions; the leader now
signs only when every member reports the same base. And a view's start position might never be
matched, if the leader's first proposal replaced its vote for it or a liar withheld that vote; the
leader now votes for it explicitly, and a non-member can commit it by its certificate.
