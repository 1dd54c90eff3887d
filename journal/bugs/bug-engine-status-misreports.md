# An engine reported a false divergence and false sizes

**Found by.** An independent test of the engines, by a model.

**Symptoms.**
- An engine ran alone for five snapshots and restarted. When a second engine caught up, the first reported that its state differed from the
  other two. A real divergence would then have stopped it at once, as its second.
- `output_bytes` omitted the open segment, so it was 0 until the first snapshot. Both sizes included files that were only listed, so
  `output_bytes` did not rise while an engine fetched output, although the manual says to watch for that.

**Causes.** The engine keeps three uncertified snapshots, and after a restart knows only their digests. It took a certificate of an
earlier index for a contradiction. The sizes were sums over the manifest.

**Fix.** Without a digest of its own, the engine still restores the certified snapshot, but reports no divergence. Waiting for a later
certificate was rejected: an unconfirmed engine logs no digest, so two engines might never produce one. The sizes count complete files
and the open segment.

**Tests.** `tests/cluster/test_engine_status.py`.
