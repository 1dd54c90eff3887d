# A firm's shared links kept its own link unread

- **Found by:** An independent test of [the share per firm](../firm-shares.md), by a model (reproduction `shared_links_starve_own_link`).
- **Symptom:** In an overload, a firm that was busy on six shared links waited up to 317 ms on a link of its own. Another firm waited up to 137 ms.
- **Cause:** Orders on a shared link counted towards the firm's share, but such a link is always read. So the debt had no bound.
- **Fix:** Only the links that a replica can leave unread count.
- **Test:** `LaneStageTest.FirmOverItsShareWaitsExceptOnASharedLinkOrForABlock`.
