# A wiped replica could not rejoin a quiet cluster after two replacements

**Finder.** An independent test of the fixes, by a model.

**Symptom.** After one replica lost its checkpoint journal, a wiped one stayed recovering until the next checkpoint. No
release had this bug.

**Cause.** [Installing a checkpoint of a former key](bug-former-key-forges-checkpoint.md) needs both peers'
certificates, but a repair ignored all such certificates.

**Fix.** A repair accepts one that equals the checkpoint of the replica's own newest table.

**Test.** `CheckpointerTest.CertificateOfAFormerKeyIsRepairedIfItMatchesTheOwnTable`.
