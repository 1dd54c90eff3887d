# Earlier liveness promises that no implementation keeps

A model checked these arguments on paper; none is machine-checked. Each names its premise.

## The first withheld cycles replace a member

A member that hangs must be replaced after 10 to 12 ms. Take a run in which it hangs, and one in which its host's first stolen slice
lasts 20 ms, before any other replica has lost a cycle. For those 20 ms the other two receive the same inputs in both runs, so they
replace it in both or in neither. The premise is the timeout: a `minimum_failure_timeout_us` above the longest pause avoids it.

The same two runs show why replicas that lose cycles must raise their timeouts (K48): if a pause of 20 ms is to replace nobody, a hang
cannot be answered sooner. They also show why the timeout of 1.5 ms (K46) could not stay together with "no view change without a fault" on hosts whose
threads stall for 4 ms. That timeout is still available as a setting.
