# Revoking one firm stalled the output of the others

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After `revoke-firm`, the other users of a gateway waited for their output.

**Cause.** Each engine closed the shared link, which that firm's key had authenticated. The reader then needed
a final rejection, a new handshake and one signature per stream.

**Fix.** The link stays open while it has a stream with a valid key, whose firm is then charged for its
requests.

**Tests.** `test_void_key_of_one_firm_leaves_the_output_of_the_others_running`.
