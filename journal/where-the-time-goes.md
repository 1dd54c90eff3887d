# Where the time goes

**Questions that one machine cannot answer.** Does a market's rate grow with its machines, from 4 logs on 3 to 32 on 24? At that size, where does an order's
time go, and which machines are last? What does the loss of one machine under load do?
