# A firm gained a share of an overloaded lane with each session

- **Found by:** `overload_campaign.py`.
- **Symptom:** A firm with eight sessions committed 382,000 orders/s, and the others 49,000.
- **Cause:** Each session had a credit, and only its client applied it.
- **Fix:** A `Client` divides a firm's credit among its busy sessions, and the replicas leave the links of a firm that exceeds one credit unread. [firm-shares.md](../firm-shares.md) has the options and the limits.
- **Tests:** The `Shares` scenarios, `FirmShareTest`, `LaneStageTest.FirmOverItsShareWaitsExceptOnASharedLinkOrForABlock` and `ClientTest.BusySessionsOfAFirmDivideItsCredit`.
