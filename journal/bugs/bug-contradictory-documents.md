# The documents contradicted each other in 14 places

- **Found by:** a model that listed every promise of the documents.
- **Cause:** A change updated one page and not the others, or a summary omitted an exception.
- **Fix:** Only documents and header comments changed. No test checks their wording.

| Topic | What holds |
|---|---|
| Power loss | Two replicas suffice to lose orders ([why](../inherent-limits.md)) |
| Refused slots | The requirements count torn slots, which correct writers cause. Only `stale` and `malformed` prove a fault |
| An equivocating client | A direct firm delays all firms for one retraction. That is an open bug: the leader can learn of another version only from the echoes, so a fix removes direct firms and adds a message delay to every order. `DirectFirms.EquivocatingFirmDelaysOnlyItself` is expected to fail |
| Back pressure | The order is not sent. Availability promises count the wait as latency, as the campaign under load does |
| `kUnavailable` | After 80 ms with evidence of an outage, after 1 s of silence, and after up to 5 s in a new client |
| When an order leaves | At the next `flush()`, `poll()` or `wait()` at the latest |
| Rereading `cluster.toml` | Keys, addresses and the generation; never settings |
| Datagrams | Up to a round trip of 500 us, or 10 ms for a single firm |
| Message delays | Four, or five without prepared acknowledgments |
| A killed replica | The 2 ms are the time to the next view on a calm host. The 2.8 ms are of an earlier commit, and the 5 ms are a commit gap. At a load average of 120 on 32 cores it took 2.8 to 4.4 ms |
| A liar's longest stall | About three timeouts. The 25 ms are a target for the adversary's behaviors |
| The C API | It also lacks `OutputMessage::day` and `get_operator_message()` |
| When to recover | `advice` covers two cases. The third looks like a catch-up, during which that advice could cause a needless recovery |
| An engine's new key | It follows the keys of others, and exits when its own is replaced, as `engine.h` promises |
