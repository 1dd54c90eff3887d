# A returning replica flooded a client with old acknowledgments

- **Found by:** An independent test of the core, by a model (reproduction `old_acknowledgments_block_client`).
- **Symptom:** The client refused orders for 2 to 5 s after the pair had started.
- **Cause:** An active member acknowledged every fetched entry. The client limits its reads of unrequested messages, so the reports behind them waited.
- **Fix:** A replica acknowledges a fetched entry only if it held it.
- **Cost:** An outstanding order that a member never received gets its acknowledgment at the client's resend.
- **Test:** `StoppedLog.ReturningPartnerAcknowledgesNoOrderThatItMissed`.
