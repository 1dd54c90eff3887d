# What an archive covers

**Problem.** `close-day` and `verify` called a day archived without its output or snapshot. The replica's record was a cursor, which passed over
whatever its engine lacked at that moment, and nothing compared an archive's engine files with its log.

## Two sources of truth

`archive_command` is opaque, so neither a replica nor `close-day` can read the archive. They use the replica's record, which now has the first index from
which nothing is missing. Whatever can read the files uses `derive_archive_coverage()`: `verify`, `tail --output` and the offline replay. It replays the engines'
records in the archived log, and follows each certificate to its files. `init --from-archive` follows the same certificates with `CopiedFiles::find_state()`,
which also chooses a snapshot to start from. It stays separate because it has another question: it starts from a standby's own list of certificates, and checks each file's digest.
`restore` writes only the log, and reads its chain and its stated end from the same `Archive` as `verify`.

| Question | Options | Choice |
|---|---|---|
| When is output archived? | After a close only; at each snapshot; after a close or at its expiry | The third, as for the log. The first fills the disk of a cluster that never closes, once retention waits. The second copies all output during trading |
| How does the engine learn what is archived? | A field in the ledger's answer; a file | `archive-from-index`, the counterpart of `retain-from-index`. It needs no message, and a missing file keeps everything |
| When does the replica give up on missing output? | After a timeout; never; when the engine says so | The engine writes `settled_index` once its mirror, importer and recomputation have nothing left to try. A timeout would turn a slow fetch into a gap, so one of 10 s starts only once every attempt has failed. Without it, a dead peer blocked the close. An unbroken chain needs no such word, so a faulty peer cannot delay it |
| Who keeps the snapshot of a close? | The engine; the replica, by a link | The replica. The engine would hold the log too, and does not know the closes that it skips |
| Which snapshot counts for a close? | Only that of its entry; any up to the next close | The second. An engine that fetches a snapshot, or was upgraded after the close, never has the first |

**Cost.** A failing `archive_command` now fills the engine's disk as well as the replica's, and keeps one snapshot per close. An engine with an archive writes its
manifest once more per snapshot. `verify --archive` reads the log twice, both times on all threads, and `tail --archive --output` reads it once. An archive whose engine missed
a close fails `verify` until that snapshot is copied from another archive. The record of format 3 shows no gaps, so of the days that 0.4.0 archived, `close-day` confirms the
engine files only for the last, and only if the engine has trimmed none of them; `verify` checks all.

## Gaps in the log's archive

A peer's backfill now holds the log of a replica with an archive for 10 s after each segment that it asks for, within the existing bound of 8 GiB and the
disk's headroom. A faulty replica can keep that much in use. Entries that both peers trim before the backfill starts remain only in their archives.

A damaged segment that no peer repairs still expires. Everything that is readable in it is archived first, the gap is recorded, and a backfill keeps asking for it.
Keeping the file would stop all later trimming, and so the replica, for bytes that are lost already.

## The only copy of converted output

Nothing can confirm a message that one engine alone holds once the log is trimmed. That engine now stays `lagging` and names the entries, so `wait-healthy` fails
at the upgrade, while the operator can still restore the log. It serves firms meanwhile.

## Leads that were not confirmed

- An extract without its output lines verifies as one of `--orders-only`. The replicas sign before the engines do, and a valid extract of the orders alone is a feature.
  The result then has no `output_count`.
- A library beside libc, or an unlisted configuration, changes no build hash. Without a served mark there is nothing to compare with: a start restores the newest
  stored snapshot, and only a clean stop, which keeps the mark, stores output after it.
