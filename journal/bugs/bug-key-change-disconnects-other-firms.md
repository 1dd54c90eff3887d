# A change of one firm's key disconnected other firms

- **Found by:** Independent tests of clients and of the operator's tools, by models.
- **Symptom:** After `rotate-key` or `revoke-firm` of the firm whose key a shared link used, a polled `Client` with
  2,000 sessions got over 1,000 disconnect entries.
- **Cause:** The replicas close that link, and gave each of its sessions 250 ms. The client needs a refused handshake, a
  second one, and then one signed attachment per session. It also delayed a second new link by 0.5 ms per session.
- **Fix:** The sessions of a closed link share one deadline, which is extended while some of them return with their old
  generation. A link that a command closed starts with 1 s. A client with fewer than two links adopts a new one at once.
- **Cost:** A client that dies within a second of such a command is disconnected 1 s after the command, if that is later
  than 250 ms after its death.
- **Test:** `LinkLossTest` in `tests/unit/consensus/link_loss_test.cpp`.
