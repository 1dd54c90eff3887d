# A repeated command confirmed an entry that no disk had

**Finder.** An independent test with stalled disks, by a model.

**Symptom.** `gateway-user --remove` timed out with "run this again". The repeat printed "there is no user", although a power loss would have restored
the user. A repeated import renamed a user's file to `*.old`, although a power loss would have lost the user.

**Cause.** Only a command's success waited for the durable watermark. A refusal and the import's rename also rest on the log.

**Fix.** Every refusal of an operator's command, and each rename, first waits until two disks have the commands that it has seen.

**Tests.** `test_refusal_does_not_confirm_an_unsynced_command`, `test_user_file_stays_until_two_disks_have_its_user`.
