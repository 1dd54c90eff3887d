# The example exchange ignored Modify Order

**Finder.** A model's review of the OUCH messages.

**Symptom.** A Modify Order that reduced an order got no answer, and the whole order could still fill.

**Fix.** From the log's first engine record on, it reduces the order, keeps its priority, and is answered by Order Modified. OUCH has no rejection for
it, so it could not be refused as Replace Order is. Wireshark's dissector decodes both layouts; Nasdaq's specification was not consulted.

**Test.** `ModifyReducesAnOrderAndKeepsItsPriority`.
