# A user with a new session number traded on two connections

- **Found by:** an independent test of the connectors, by a model (reproduction `moved_user_trades_on_two_connections`).
- **Symptom:** Its connection at one gateway kept trading after its login at another, so a resent order could trade
  twice.
- **Cause:** Gateways learn of another's login only through the open of the same session number, and a change of a user
  left its connection alone.
- **Fix:** Every change of a user disconnects it, and the command waits for the gateways
  ([decision](../safe-defaults-of-readers.md)).
- **Test:** `test_gateway_user_changes.py`.
