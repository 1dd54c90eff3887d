# Streams and links beyond 2^32

A public stream or a link between replicas passes 2^32 messages within a trading day. We read each 32-bit field and cast of the rings, links, engines, clients, gateway and publisher, and found none that wraps wrongly.

| Counter | Bits | Evidence |
|---|---|---|
| Ring positions and incarnations | 64; 48 in a head word | `ring_test`. `LongLivedLinkTest` moves a real link's writer to just below 2^32, over datagrams and over TLS |
| Packet numbers, which are the nonces | 64 | `PacketCodecTest.NumbersPass32Bits` |
| Output sequences | 64 | `test_output_sequences_pass_32_bits`: the gateway, `tail`, the feed and its retransmissions, and a wiped engine's fetched files. `skip_log --messages` writes the snapshot |
| `OutputStream::delivered_bytes_`, an RDMA sleep notice, a session's notice count, the credit interval | 31 or 32 | They wrap, and are only compared for equality |

Two runs without a skip each sent 4,400,000,000 records of 8 bytes over one loopback link, and checked each one: over datagrams in 9 minutes, and over TLS in 16, on one shared core each.
No output stream has been run from 1 to 2^32.
