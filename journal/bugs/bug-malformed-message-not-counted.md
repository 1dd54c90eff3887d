# Some malformed messages were not counted

**Found by.** An independent test of links, by a model.

**Symptom.** A subscriber's or engine's message with a trailing byte was refused, but `status` had no count.

**Cause.** `SubscriberStream`, `OperatorStage` and the memory node's operator links discarded the result of
decoding.

**Fix.** Each counts the message in its link's counters, which outlive reconnections. A replica reports it in
`refused_messages`, and a memory node in `requests`.

**Tests.** `test_malformed_message_is_counted_for_every_role` in `tests/cluster/test_faulty_senders.py`.
