# Binding from the start, and near memory

The figures are of [the work that was set aside](work-set-aside.md), and were not measured again after its port.

The agent's answer about cores used to be taken up by the library's thread, up to 4 ms after `MPI_Init` had returned. `MPI_Init` now waits for it if the rank may be bound. The agent keeps
a rank's cores from its launch, or the first to arrive would be bound twice.

A restorer touches a moved rank's pages on whichever cores it has. So a moved or bound rank's pages are brought to its cores' NUMA domains with `migrate_pages`, at its next review, and a moved rank that has no cores of its own
is held to one domain. Only the dealing is tested, since the machine had one domain.

Binding crowded ranks of one thread if they wait often was **not built**. It would take CloverLeaf from 0.69 to 0.82 of stock. But two components that take turns also wait often, and binding those idles half the cores.
`--bind-to core` gives the gain to those who know their model.

## Keeping the heap

LULESH frees and allocates its work arrays in each step, and has 160,000 page faults a second. That work had an option, `--keep-heap`, with which 300 steps of size 30 took 5.9 s for 9.3 (one run, four threads on a core).
It was not ported: it only set two variables of the C library's `malloc`, from which stock MPI gains as much, and it changes what unset memory holds.
