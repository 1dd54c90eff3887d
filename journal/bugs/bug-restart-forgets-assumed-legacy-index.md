# A restarted engine forgot its assumed last legacy index

**Found by.** An independent test of the fixes, by a model.

**Symptom.** Engines first ran on a log of 0.2.0. One that restarted before the first snapshot waited for an operator.

**Cause.** A regression: the assumption was not stored, and its condition ended with the first new entry.

**Fix.** The file `assumed.legacy` records it. It is not sent to peers, and any other source overrides it. The assumption and the
file were [later removed](bug-unconfirmed-legacy-index-rewrites-output.md).

**Tests.** `test_restarted_engines_keep_a_stated_legacy_index`.
