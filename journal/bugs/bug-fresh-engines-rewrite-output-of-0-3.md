# Wiped engines changed the output that 0.3.0 had delivered

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** On a cluster that went from 0.2.0 through 0.3.0, each wiped engine diverged and deleted its output.
With all three wiped, an Executed message became Canceled.

**Cause.** The last legacy index was only in a local file, and an empty directory counted as one of 0.2.0.
The index was also 0 once 0.3.0 had deleted the snapshots of 0.2.0.

**Fix.** An empty directory leaves the index unknown. Engines send it to their peers and replicas, and `close-day`
logs it. `LegacySearch` obtains it before the first legacy entry is applied. Output files of format 1 count as
evidence too. The value of a single peer was trusted until [a later fix](bug-unconfirmed-legacy-index-rewrites-output.md).

If 0.3.0 has also deleted all output of 0.2.0, no file has the index, and a replay [waits](bug-unknown-legacy-index-rewrites-output.md).

**Cost.** An engine without the index reads the log up to that close twice. `close-day` first queries the status,
which takes up to 2 s if a node hangs.

**Tests.** `test_wiped_engines_keep_delivered_output`.
