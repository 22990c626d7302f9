# Waiting, shared cores and floods

## A waiting rank

A rank that waited 12 s in a barrier used 0.9 to 1.7 ms of CPU, about 0.01% of a core. The program is
`tests/delivery/programs/absent.c`, on a lab with 60 ms between domains; four ranks, one run, on a shared machine.

## Eight ranks a core

    bench/messaging --scenes shared --libraries causeway --seconds 2

Each rank computes, exchanges an 8 KB halo and joins an allreduce. The lab has 8 nodes of one core each, on an otherwise idle virtual machine with
32 AMD EPYC cores. The last row is `bench/programs/crowd.c`: the same step in shared memory, with no MPI and no network. Three runs at commit 862f1c7:

| Compute, a rank a step | Compute alone, ms | With messages, ms | Cost beyond compute |
|---|---|---|---|
| 2.7 ms | 21.8, 21.8, 21.7 | 23.5, 23.1, 25.0 | 8%, 6%, 15% |
| 0.7 ms | 5.98, 5.85, 5.56 | 6.38, 6.95, 6.40 | 7%, 19%, 15% |
| 0.7 ms, with no MPI | 5.10, 5.15, 5.11 | 5.41, 5.33, 5.36 | 6%, 3%, 5% |

The aim of 15% holds for the longer step, and is missed for the shorter: compute alone is noisy there, and against a quarter of the first row's it costs 17 to 28%.
Messages take about 0.15 ms a rank a step. In a profile the kernel had 9% of the cores' time, for waking ranks and for the network between nodes, the library
and its copies 5%, and 4% was idle while the allreduce passed between nodes.

## A flooded rank

500 senders offered 500 MiB to a sleeping rank, which then received each sender's last message first. Its resident
memory peaked at 98 MiB. The program is `tests/delivery/programs/flood.c`, with 128 messages of 8 KiB a sender; one run.
