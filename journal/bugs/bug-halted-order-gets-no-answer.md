# A halted order got no answer after a change of the engines' program

**Symptom.** Two engines had declared `answers_halted_orders()`, so an order committed during a halt. The engines were replaced by a program
without that declaration before they had applied it. The firm had a commit and never got an answer, and all engines were `running`.

**Cause.** The declaration decided only what the replicas admit. An engine passed every `kHaltedOrder` to its state machine, which ignores
the kinds that it does not know.

**Fix.** An engine stops as `failed` at a halted order unless its program declares that it answers them, and names the index, as it does at a
rules version that it lacks. The offline replay stops there too. Refusing the new declaration while a halted order is unapplied was the
alternative; it needs each engine's applied index in the log, and does not cover a later replay from an older snapshot.

**Test.** `test_engine_stops_at_a_halted_order_that_it_does_not_answer`.
