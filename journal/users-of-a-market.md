# One account for a user in all partitions

## Problem

`gateway-user` chose a session number and an access from queries, and logged them in all partitions at once. Concurrent commands committed in different
orders, and a repeat copied whatever the first answering partition had, including an access that an incomplete command had taken away.

## Options

| Option | Result |
|---|---|
| Partition 0 decides everything, and the others copy it | Rejected. A restriction or a new password would wait for partition 0, and a copy would undo one that had reached only the others |
| The lowest partition that answers decides | Rejected. Two runs that miss different partitions then decide twice |
| **Partition 0 assigns numbers and imported passwords. Every other change goes to all partitions at once** | Chosen. What a command does not set must be equal in all partitions, or the command refuses |
| Add the reserved numbers to the digest of the users | Rejected. A partition that release 0.4.0 has added would disagree for good. A number is instead checked against every partition |

## Cost

- No trading user can be added or imported while partition 0 is down.
- A partition that is down delays a user's restriction in the others by 2 s, instead of the whole timeout.
- While `rotate-key operator-N` waits for a partition that is down, the key file is still the old one, which the other partitions already refuse.
- `wait-healthy` fails while the partitions disagree. `--ignore agreement` gives the former behavior.

## Limit

A partition that misses a suspension, revocation, halt or rotation serves the old state from its return until the operator repeats the command. The logs
do not read each other, and a partition that refused orders until it had been compared would need an operator after every restart.
