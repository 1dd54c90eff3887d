# A large status took quadratic time

**Found by.** An independent test with lying nodes, by a model (reproduction `status_mutations`).

**Symptom.** With 42,000 empty objects in one replica's `missing_links`, `status` took 1.7 to 2.8 s instead of 0.03 s, and printed 1.5 MB.

**Cause.** The JSON library's parser searches the enclosing array after each object if it has a callback, which limited the depth. Its ordered objects also search all keys for each new one, which a correct replica met too, with refusals of many firms.

**Fix.** A separate linear pass refuses an answer that is too deep or has an object of over 1,024 keys. A replica lists at most that many sources, and `problems` has at most 8 items of a node's list.

**Tests.** `ClusterStatus.RefusesAnObjectWithTooManyKeys`, `ClusterStatus.LongListsOfALiarGiveFewProblems`, `StatusTest.ListsNoMoreSourcesThanTheStatusCommandAccepts`.
