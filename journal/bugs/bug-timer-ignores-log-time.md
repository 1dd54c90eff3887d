# Timers waited for the host's clock

**Found by.** An independent test of connectors, by a model.

**Symptom.** With log time an hour ahead of the clocks, an order did not expire on an idle log.

**Cause.** The engine compared the timer, a log time, only with its wall clock.

**Fix.** It also extrapolates from the latest entry's timestamp.

**Tests.** `test_timer_fires_while_log_time_is_ahead_of_the_clocks`.
