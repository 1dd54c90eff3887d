# Orders that the gateway discards, repeats or commits late

| Case | Result |
|---|---|
| An order in flight at a halt commits in the next day | [Fixed](bugs/bug-halt-blocks-close-and-login.md) |
| Orders are discarded during a halt, after the day's end and at the order timeout | No fix. SoupBinTCP has no packet that rejects an order. A Sequenced Data packet from the gateway would change the sequence numbers, which all gateways share. Holding the orders would execute them at the resume, possibly a day late, and would hide a Logout Request behind them |
| A resent order is in the log twice | No fix in the gateway. Client packets have no numbers, and two orders may have equal bytes. Only the engine knows the token |
| A closed day's connection trades while the gateway's output is stalled | [Fixed](bugs/bug-stalled-gateway-trades-closed-day.md) |
