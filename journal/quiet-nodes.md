# Leaving the cores to the model

## Output in batches

CloverLeaf prints four lines a step. Each woke the keeper and two threads of the agent, 4,600 times a second in all, on the node of the rank for which all others wait. It ran at 0.73 to 0.80 of stock MPICH,
and at 1.01 to 1.08 behind a wrapper that read its pipe every 50 ms.

| Option | Verdict |
|---|---|
| Rest 50 ms after every read | A few lines with barriers between them would lose their order |
| Allow 20 reads at once, and then one every 50 ms | Chosen. A flush or an ending reads at once |
| Larger pipes, so that nobody blocks during a rest | A user has 64 MiB of pipes in all. Instead a read of 32 KiB, or any input, suspends the rests for 5 s |

With MITgcm running, each of ten agents woke about 40 times a second and used 0.3% of a core. Those are heartbeats and pings, and were left as they are.

## Binding

The agent's answer about cores used to be taken up by the library's thread, up to 4 ms after `MPI_Init` had returned. `MPI_Init` now waits for it if the rank may be bound. The agent keeps
a rank's cores from its launch, or the first to arrive would be bound twice.

A restorer touches a moved rank's pages on whichever cores it has. So a moved or bound rank's pages are brought to its cores' NUMA domains with `migrate_pages`, at its next review, and a moved rank that has no cores of its own
is held to one domain. Only the dealing is tested, since the machine had one domain.

Binding crowded ranks of one thread if they wait often was **not built**. It would take CloverLeaf from 0.69 to 0.82 of stock. But two components that take turns also wait often, and binding those idles half the cores.
`--bind-to core` gives the gain to those who know their model.

## Keeping the heap

LULESH frees and allocates its work arrays in each step, and has 160,000 page faults a second. With `--keep-heap`, 300 steps of size 30 took 5.9 s for 9.3 (one run, four threads on a core). Stock MPI gains as much from the same two settings of the C library.

It is an option because it changes what unset memory holds. `run` looks once, 5 s after the start, and suggests it above 50,000 faults for each second of processor time. Faults that the rank's peak memory explains do not count.
