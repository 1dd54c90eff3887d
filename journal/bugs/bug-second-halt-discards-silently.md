# A second halt discarded orders silently

**Found by.** An independent test of connectors, by a model.

**Symptom.** A user that sent no order between two halts got no Debug packet in the second.

**Cause.** Only an accepted order cleared the connection's flag.

**Fix.** The resume clears it.

**Tests.** `test_log_position_decides_the_answer_across_halts`.
