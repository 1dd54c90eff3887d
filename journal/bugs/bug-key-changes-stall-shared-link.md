# Key rotations stopped the other firms of a shared link

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After `rotate-key` for five firms with eight sessions each, another firm's commit took 6 s, and its live session got a
disconnect entry.

**Cause.** Each session attached again with its old key. Each failed verification paused the link for 100 ms, during which the
sessions repeated their attachments.

**Fix.** A revoked proof allows one verification without charge. Further attachments of a firm that has lost or failed its proof on
that link have a limit of their own, beyond which they are dropped unverified. Only a firm's first failure can pause the link.

**Cost.** A faulty firm can cause 20 failed verifications per second instead of 10. While outdated keys use up the limit, a new key of
such a firm waits for its turn. A new link with over ten outdated keys still pauses once, for 100 ms per further key.

**Test.** `LaneStageTest.RetriesWithAWrongKeyAreLimitedWithoutPausingTheLink`.
