# A site without engines was healthy, and its days were archived

**Found by.** An independent test of sites, by a model (reproduction `promoted_site_hides_missing_engines`).

**Symptom.** After a promotion no engine ran. `wait-healthy` passed, and `close-day` printed `"archived":true` without any output
or snapshot. Spares without an engine had the same effect.

**Cause.** The only sign of an engine was the file `retain-from-index`.

**Fix.** Both commands also ask whether two engines have logged a build. Cost: a cluster whose engines are retired needs
`wait-healthy --ignore engines`, and `archived` stays false there.

**Tests.** `test_log_with_engines_is_neither_healthy_nor_archived_without_them`.
