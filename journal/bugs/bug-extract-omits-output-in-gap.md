# Engines signed an extract that omitted output

**Found by.** An independent test of the tools, by a model (reproduction `tools_extract_omits_output_in_gap`).

**Symptom.** After two engines restarted from backups, a verified extract had 3,729 of its 24,000 messages.

**Cause.** An engine took all output above its own trimmed index as complete, although a part of the chain after that was never
listed.

**Fix.** Each segment whose predecessor is not listed raises the last incomplete index, which is also published directly after
each trim.

**Tests.** `test_engines_sign_no_range_with_a_gap_above_their_trimmed_output`.
