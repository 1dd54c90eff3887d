# A liar could replay a promotion at any later time

A replica skips the verification of a command that equals one that it has verified. That result never expired. A signature stays valid, but a derived command is valid only while
the replica derives it. A liar could withhold a promotion, and repeat it long after the host had returned or the spare had failed, as long as no other command had committed. In a pair view
its partner then voted to fence a working host. The fence kept the log from forking. This was found by reading, and reproduced against a scripted leader.

The result is now reused only within the command's lifetime. An entry that is already held stays admissible until a tick or command takes its number, so a replica
asks for a tick once the lifetime has ended. A leader that withholds the tick is suspected. Withdrawing the entry instead would need the timing rules of a withdrawn
disconnect, and members that disagree on the time would refuse each other's blocks. [The limits](../../docs/membership.md#limits) state the remaining delay.

`RepeatedDerivedCommand.IsVerifiedAgainAfterItsExpiry` covers it.
