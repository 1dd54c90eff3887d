# A repeated `add-firm` ignored its rate

**Finder.** An independent test of the operator's tools, by a model.

**Symptom.** After an interrupted `add-firm`, `add-firm --rate 100` set no limit and printed an unrelated command's
index.

**Cause.** An equal key counted as the whole command.

**Fix.** The repeat prints the firm's own entry, and commits `set_rate_limit` if the limit differs.

**Test.** `test_repeated_add_firm_applies_its_own_rate`.
