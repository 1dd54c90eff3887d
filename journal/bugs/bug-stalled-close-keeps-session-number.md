# A close that waited for one partition kept its number in all

- **Found by:** An independent test of markets, by a model (reproduction `market_client_cannot_reopen_session_while_one_partition_is_down`).
- **Symptom:** While one partition was down, a `MarketClient` could not open a closed session's number again in any partition.
- **Cause:** Every partition's `Client` had to accept the open, and a closing session holds its number.
- **Fix:** The open supersedes that session in the partitions that refuse orders, as another process's open would. Its outstanding orders there get an unknown outcome.
- **Tests:** `test_a_number_reopens_while_its_close_waits_for_a_partition` in `tests/cluster/test_market_outages.py`.
