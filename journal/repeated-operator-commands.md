# Repeated operator commands

## Problem

A command inferred its progress from a pending key file, and exited with 0 if the log had that key. The file does not hold the other arguments,
and a command that logs nothing leaves its command number to any earlier request that is still in transit.

## Options

| For | Option | Result |
|---|---|---|
| Other arguments | Store the arguments beside the pending key | Rejected. The log has them, and the file would be a second truth |
| | **Compare the logged state with the request** | Chosen. A replacement moves the seat again. `add-spare` refuses, because it should not remove a spare by itself |
| Which nodes an interrupted `replace-host` has moved | Guess from the hosts and from which nodes run | Rejected. After a mistyped host, a moved memory node looks like one that was placed there on purpose |
| | **An empty marker file per node** | Chosen. The marker only adds nodes that do not run. It never excuses a selected node, so a stale one cannot skip a fence |
| A delayed request | A new command without an effect | Rejected. It changes the protocol |
| | **Repeat the latest change of the membership** | Chosen. The registry already ignores a change whose number is taken. `slotlog tail` shows that entry twice |
| An id that was added and not printed | **Print it, then remove the marker** | Chosen. A run that is killed between the two has printed an id that the next run prints again |

## Cost

A command without an effect now takes one entry and a sync of two disks, and needs a cluster that commits.

## Limits

- `add-spare` in a cluster without addresses cannot tell a repeat from a second spare once it has saved the key. The extra spare holds no seat, and `remove-spare` removes it.
- `replace-host --lost-host` without `--host`, repeated in a market after the new nodes of some partitions have started, refuses those as running. Give `--partition`.
- `send-message` without `--id` and `close-day` without `--day` cannot tell a repeat from a new request. The runbook names both options.
- A client learns of a replacement within 20 s even if the replaced process keeps its link open. Until then that process still counts as a voter, which is why
  a replaced liar is the one faulty replica until it is wiped. No client can know of a change before it has asked.
