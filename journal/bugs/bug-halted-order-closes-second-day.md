# A halted order made a repeated `close-day` close a second day

**Finder.** An independent test of the runbook, by a model.

**Symptom.** After `halt` and `close-day`, a firm logged in again and sent one order, which the engines rejected. A second `close-day`, which the runbook
advises after a failure, closed day 2 and reported that day's archive. Day 1's session could no longer be read.

**Cause.** Any order after the close counted as a use of the next day, and halted orders commit.

**Fix.** Orders do not count while a halt that began before the close is in force. `--day` still closes such a day.

`slotlog bench` likewise had not been adapted to halted orders, and reported them as missing from the log.

**Tests.** `test_halted_orders_start_no_day_to_close`, `CountsAHaltedOrder`.
