# `flush()` sent only part of a burst

- **Found by:** An independent test of clients, by a model.
- **Symptom:** On the network, 84 of 200 flushed orders reached the log. The rest waited for later polls.
- **Cause:** A link encrypted one output buffer per flush, and its datagram path held back the slots beyond its window.
  Both relied on the poller.
- **Fix:** A client's link to a replica sends until its socket is full, and uses the stream when the datagram window is
  full.
- **Cost:** A client with more unacknowledged output than the datagram window uses the slower stream. Output that a full
  socket or RDMA send queue refuses still waits for a poll, because `flush()` does not block.
- **Test:** `test_flush_sends_a_whole_burst` in `tests/cluster/test_client_edge_cases.py`.
