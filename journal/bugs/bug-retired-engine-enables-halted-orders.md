# A replaced engine's declaration enabled halted orders

**Found by.** An independent test of the code behind the promises, by a model (reproduction `retired_engine_enables_halted_orders`).

**Symptom.** With one current declaration, an order committed during a halt, and a correct engine stopped.

**Cause.** A replacement kept the declaration of the replaced engine.

**Fix.** It clears `answers_halted_orders`. Cost: if only two engines had declared it, a halt refuses orders until the successor has
started.

**Tests.** `EngineLedgerTest.DeclarationOfAReplacedEngineEnablesNoHaltedOrders`.
