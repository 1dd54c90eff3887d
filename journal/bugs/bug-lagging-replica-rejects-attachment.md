# A lagging replica and a liar could reject a valid session

- **Found by:** Two independent readings of the code, by models.
- **Symptom:** A replica that lacked a firm's new key answered `kWrongKey`. With a liar's equal answer, the session ended as `kRejected`.
- **Cause:** The handshake waited until the replica was current, but the attachment of another firm did not.
- **Fix:** The replica withholds that answer until it is current as of the firm's first failure on the link. `kUnknownFirm` depends on the configured capacity and not on the log.
- **Cost:** A wrong key is rejected one ping and one repeat later.
- **Test:** `LaneStageTest.RefusesAKeyOnlyOnceItIsCurrent`.
