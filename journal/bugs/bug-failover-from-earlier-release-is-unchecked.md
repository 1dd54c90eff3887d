# A failover from a copy of an earlier release was unchecked

Under 0.3.0, an engine's rules changed at the first close. The cluster was upgraded after the second, and failed over from its archive within
seconds, before the segment with the engines' first records was archived. The engines replayed both days under the later rules, and two
executions became a cancel. Eight seconds later the archive had the snapshot, and the output stayed.

The build check took "this engine has logged no build" to mean "this engine has served nothing". That holds at the site that wrote the
log, because an engine logs its build before it serves. It does not hold for a copy, which can end before that record. So the case needs no
earlier release: any copy that ends before the engines' first start has it, and the new test uses such a copy.

| Option | Why not, or why |
|---|---|
| `init` warns | The first attempt. The output still changed silently for the firms |
| `init` refuses the copy | The orders are intact, and may be all that is left |
| `init` leaves a file in each engine's directory | A wiped or replaced host loses it, and two such hosts serve unchecked |
| Every engine without a logged build waits | A new cluster would need `accept-build` for orders that were sent before the engines started |
| **An engine without a logged build is checked like one without a mark, if it must replay a copied entry** | `cluster.toml` already has the first index of the latest failover, so nothing new is stored |

A cluster that failed over under an earlier release is upgraded at a close, whose snapshot covers the copied entries, so its engines do not wait.

The cost is that `accept-build` makes all output void for every firm, also where the rules never changed. Nothing in such a copy can show that they did not.
`test_failover_from_a_log_without_a_build_needs_accept_build` failed before the change: the engines served `changed` where a firm had read `fill`.
