# One firm's link quota locked out a shared client

**Found by.** An independent test of links, by a model.

**Symptom.** While firm 0 held its 64 links, a `Client` of firms 0 and 4 opened no session.

**Cause.** A shared link dials with one firm's key, and changed it only after a permanent refusal.

**Fix.** After a refusal by a quota, the next firm dials that replica or engine. The other links stay open.
The first change is immediate, and later ones replace the retry after 2 s.

**Tests.** `test_shared_links_use_the_quota_of_another_firm` in `tests/cluster/test_exhaustion.py`.
