# Output in batches

The figures are of [the work that was set aside](work-set-aside.md), and were not measured again after its port.

CloverLeaf prints four lines a step. Each woke the keeper and two threads of the agent, 4,600 times a second in all, on the node of the rank for which all others wait. It ran at 0.73 to 0.80 of stock MPICH,
and at 1.01 to 1.08 behind a wrapper that read its pipe every 50 ms.

| Option | Verdict |
|---|---|
| Rest 50 ms after every read | A few lines with barriers between them would lose their order |
| Allow 20 reads at once, and then one every 50 ms | Chosen. A flush or an ending reads at once |
| Larger pipes, so that nobody blocks during a rest | A user has 64 MiB of pipes in all. Instead a read of 32 KiB, or any input, suspends the rests for 5 s |

With MITgcm running, each of ten agents woke about 40 times a second and used 0.3% of a core. Those are heartbeats and pings, and were left as they are.

## What the batches reordered

A tester (a model) printed 400 numbered lines, 4 ms apart and with a flush and a barrier between them. Each rank used standard output and standard error in turn, and both went to one pipe. The table counts lines that came after a later one, in one run unless it says otherwise.

| Build | One rank | Four ranks in turns |
|---|---|---|
| 6ecf0dcb, with no batches | 0 | 1 |
| 20 reads at once | 32 | 159 |
| Now, in two runs | 0, 0 | 1, 0 |

A batch took all of standard output before standard error, so a warning moved behind later lines of its own rank. Standard error now ends a rest.
MPI promises no order between ranks, but programs do print tables in turns. So 1,000 reads need no rest, which leaves the long-run rate at 20 a second. A longer table can still lose its order.
Reads that cut a rest short, as a flush's do, had also lengthened the next rest without bound.
