# Earlier liveness promises that no implementation keeps

A model checked these arguments on paper; none is machine-checked. Each names its premise.

## The first withheld cycles replace a member

A member that hangs must be replaced within 10 ms. Take a run in which it hangs, and one in which its host's first stolen slice
lasts 20 ms, before any other replica has lost a cycle. For those 20 ms the other two receive the same inputs in both runs, so they
replace it in both or in neither. The premise is the timeout: a `minimum_failure_timeout_us` above the longest pause avoids it.

The same two runs show why replicas that lose cycles must raise their timeouts (K48): if a pause of 20 ms is to replace nobody, a hang
cannot be answered sooner. They also show why the timeout of 1.5 ms (K46) could not stay together with "no view change without a fault" on hosts whose
threads stall for 4 ms. That timeout is still available as a setting.

## A liar can prevent a full view

A full view is one in which every commit needs all three votes, so a liar prevents it by not voting, as a crashed replica does. Swapping a partner that signs no
full view for the third replica gives another pair, never a full view. What can be kept is that the pair signs no commit, and that its liar is replaced once it is slow.
`LatencyBound.LiarThatSignsNoFullViewKeepsNoFirmSlow` and `LiarsClockDoesNotDisqualifyItsReplacement` test that, and the former has the expected failure.

## Firms together can change the view (K45)

Take a run in which a lying follower ignores all unsigned orders, and one in which it is correct and all firms send it none. The other two replicas receive the same inputs in
both. The requirement F3 demands a view change in the first, because every order would otherwise need a signature for ever. So the second has one too. The premise is that
unsigned orders prove nothing to a third party. The argument does not cover a minority of firms: see [that fix](bugs/bug-minority-of-firms-changes-view.md).

A minority that is alone in sending is covered too. In one run a member starts to delay every firm, and eight firms happen to send during the next timeout. In the other, those eight
skip a correct member, and the rest are as quiet. The inputs are the same, and the first run must replace the member. The number eight is a choice.

A liar that delays most sessions of saturated lanes has the same two runs, with a correct member that is the slowest. The 16 timeouts after which those sessions sign are a choice too.

## A liar can add a small delay, or stall three views (K46, K48)

Correct members on a calm host are late by some amount, and a liar can copy their timing. So some delay and some share of pauses go unnoticed. The argument does not fix the values,
0.35 ms and half of the time. The 0.25 ms that a pair's leader adds by withholding acknowledgments is below that threshold, and the correct member has no evidence of it but the word of
clients and of the third replica.

A stall between two replicas does not show the third which of them is at fault. So each correct replica may try a pair with the liar before they try each other.

## A targeted firm waits before it signs (K42)

The backlog of 0.5 s is [fixed](bugs/bug-liar-delays-busy-firm.md). A few failure timeouts remain, because a shorter wait may be a correct member's pause, during which signing would only add load.

The firm also keeps signing for as long as the liar targets it. The other replicas have the same inputs as when that firm omits a correct member, which must change no view.
`SingleFirm.TargetedFirmReturnsToUnsignedOrders` is expected to fail. The wait recurs every 2 s, because the client then tries unsigned orders again. Signing again after the first late one was rejected on paper: the liar would let that one pass.

## Not shown impossible: an equivocating direct firm

A leader that proposes an order on its arrival cannot know the followers' versions, which are one message delay away. Later orders chain on that proposal, so they wait
for its retraction. In this protocol, "delays only itself" therefore excludes the promised four message delays. Without direct firms it holds, and the median at 1.5M orders/s
[rose from 16.3 to 19.8 us, and from 23.4 to 26.8 us](message-delays.md#each-step-alone), against a required 20 us. Votes per order might give both, but are another protocol.

The delay stays within the promise for direct firms. `DirectFirms.FaultyOrderCostsOneRetractionAndOnlyItsFirmStaysEchoed` bounds it at 2 ms, and
`FirmsThatTakeTurnsCauseFewRetractions` bounds the rate. `EquivocatingFirmDelaysOnlyItself` is expected to fail.
