# A failover from a copy of an earlier release is unchecked

Under 0.3.0, an engine's rules changed at the first close. The cluster was upgraded after the second, and failed over from its archive within
seconds, before the segment with the engines' first records was archived. The engines replayed both days under the later rules, and two
executions became a cancel. `init` printed no warning, because it warned only if the log had a certificate. Eight seconds later the archive had the
snapshot, and the output stayed.

`init` now warns whenever the engines get no snapshot. The case remains: such a copy names no build and no digest, so nothing can check a replay.
Making those engines wait for `accept-build` would make all output void for every firm, also where the rules never changed.
