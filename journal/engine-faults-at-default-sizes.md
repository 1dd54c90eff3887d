# Engine faults at the default sizes

A model ran the example exchange with the default snapshot interval, which gives output segments of 1.19 GB, on a busy 32-vCPU host. Each case ran once.
Afterwards the output files were compared between the engines, and firms' streams with those from before the fault.

| Case | Load during the fault | Time until complete |
|---|---|---|
| Two wiped engines fetch 3.6 GB from the third; trimmed log, loopback network | About 115,000 orders/s | 54 s |
| An engine is wiped while each peer has another damaged block | The same | 46 s |
| A segment's files are deleted | The same | 31 s |
| A wiped engine fetches 6 GB beside a stopped peer | The same | 57 s |
| A diverged engine replaces its segment; shared memory | About 190,000 orders/s | 8 s after the snapshot |

No output differed or was lost.

The run also showed that [output of 0.3.0 was signed slowly](bugs/bug-older-output-signed-slowly.md).
