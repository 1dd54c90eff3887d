# Key rotations stopped the other firms of a shared link

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After `rotate-key` for five firms with eight sessions each, another firm's commit took 6 s, and its live session got a
disconnect entry.

**Cause.** Each session attached again with its old key. Each failed verification paused the link for 100 ms, during which the
sessions repeated their attachments.

**Fix.** A revoked proof allows one verification without charge. Further attachments of a firm that has lost or failed its proof on
that link have a limit of their own, beyond which they are dropped unverified. A link's first failure for a firm is charged to that firm, twice and then once per 10 s, and only beyond that to the link.

**Cost.** A faulty firm can cause 20 failed verifications per second instead of 10. While outdated keys use up the limit, a new key of
such a firm waits for its turn. The firms' own allowances add at most a tenth of the verifier's time for 10,000 firms.
A third link within 10 s with the same outdated keys, of over ten firms, still pauses for 100 ms per further key.

**Test.** `LaneStageTest.RetriesWithAWrongKeyAreLimitedWithoutPausingTheLink` and `OutdatedKeysOfManyFirmsPauseOnlyALinkThatRepeatsThem`.
