# The log decides a login's day and an order's halt

**Problem.** The gateway let a client send orders behind its Login Request. It then had to know when that request had arrived, to
choose its day, and whether its client was still there, to decide whether it could replace a live session. It inferred both from
`TCP_INFO`, Debug packets as probes, and times that the replicas reported. About 20 fixes each corrected the previous one (see
[the late login](bugs/bug-waiting-login-trades-in-next-day.md) and [the closed login](bugs/bug-closed-login-commits-after-next-login.md)), and six tests were still
expected to fail. A halt discarded orders, so a cancel got no answer and its order filled after the resume.

The options were compared by their failure cases. Only the chosen ones were built.

## Input before Login Accepted

| Option | Result |
|---|---|
| Date the socket better | The kernel dates only the latest input, and the log records no arrival at another gateway |
| Buffer it, and submit it in whichever day opens | The client has not seen the day's name, so yesterday's orders trade today |
| Reject any byte | A client whose heartbeat timer starts at the connection fails whenever a login takes over 1 s |
| **Reject all but heartbeats and Debug packets** | A login carries no order, so neither its age nor its day matters |

The input thread reads the socket until it is empty before it replaces a connection or opens a session. A login that was abandoned at a
stalled gateway therefore has no effect. `may_supersede`, the probes and the queue of logins went.

One wait remains: a login follows the orders before an accepted connection's Logout Request. Replacing that connection would
[drop them](bugs/bug-next-login-drops-orders-before-logout.md). Extending the login timeout while they commit would leave a client without any packet for minutes
under a rate limit, so the login is rejected with the cause and can be repeated.

## The day

The lookup of the user returns the day, the open entry names it, and a stale day is retried with the one that the session reports. The engines'
day was the other source. It lags without bound, and is unavailable when the session opens.

## Halts without an answering engine

Discarding with a Debug packet is silent to any client that ignores Debug packets, as the protocol tells it to. Holding the order makes it trade after the resume.
So the connection ends. The session is aborted first and the cause sent afterwards, because the reverse order lets a prompt
`resume` commit a blocked order after the client was told otherwise.

## Closing

`shutdown(SHUT_RDWR)` answered a lagging client's next heartbeat with a reset: it got 490 of 3,000 messages and no cause.
A closing state in both halves of a connection would have had to agree on who reads. Instead the socket goes to one
`SocketDrainer` when both halves have released it, so no thread can discard bytes that another still parses. That also replaced the
separate state for End of Session.

## `--durable`

It passes `is_durable` to the output reader. Through 0.4.0 it was off by default, because each answer then waits for two disks.
[It is now the default](safe-defaults-of-readers.md).

## Wrong guesses

- A failed send ended the connection, which dropped 1,179 of 1,500 orders before a logout. The input thread must treat it as a hang-up.
- The input thread's state can lag behind Login Accepted by a pass. A reset in that pass dropped all 1,500.
- `kDayClosed` seemed to be the test for a closed day. A session is `kClosing` until its orders are resolved, and the gateway then sent a cause in
  place of End of Session. It now compares the reported day.
