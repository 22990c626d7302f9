# Second readings of the port

Each section is by a model that wrote none of the code in it.

## Light snapshots, and giving a node up

### What was wrong

| Defect | How it showed | Fix |
|---|---|---|
| The console consented when the short wait began, and that held to its end | On a lab, 36 s after a snapshot, a node stalled for 3 s. After 1 s rank 0 sent a datagram. The node was given up, the rollback was refused, and the job ended with 75. The usual wait outlasts such a stall | The console is asked when the wait is over, and again each tick. A yes holds for half a second. The same run then finished |
| A supplier that repacks found damage itself, so its peer saw only a broken stream | In a unit test, the third try still broke. By reading, such a peer asks for two minutes and is then blamed itself, so no older snapshot is tried | After such an error the supplier hashes its copy, and discards it if it is damaged. It then says that it has none |

The first two tries at the datagram showed nothing. In one, rank 0 was held in a broadcast to the stalled node. In the other the job had never rolled back. Such a job keeps the usual wait during a snapshot,
and a datagram starts one, which is the likely reason.

An obstacle can still arise between the console's last look and the ranks' stop. A console whose look takes over half a second now never consents, and its job has the usual wait.
Hashing each image before it is supplied would also have found the damage, but would delay every copy to home.

### The simulator's bound

The bound of 0.65 s is the rule's own: one missed ping and the shortest wait. But no check applied it when a node was given up. It only excused that node's ranks from having ended, so a node that came back and killed them passed, however short its outage.

Each rollback is now checked. A node with ranks that it drops must have been out for 1.5 s. It may be 0.65 s if the rollback is to the newest snapshot, no snapshot is held, the cloud has been on offer, and there is a newly seated node there for each such node.
A node that is taken back has the usual bound again. The simulated console now answers at once, and not at its next tick, so that runs come nearer to the bound. With the leader's test for a spare taken out, 2 of 300 seeds failed.

The first form of the check failed seed 2673 of 3,000 with offers, wrongly: that rollback took a spawn back, so the lost node's ranks needed no spare. Only ranks that stay now count.
Two things remain loose. A node's outages are added up over a run, and an offer that has ended still counts.

### New guards

| Trap | Guard | Without the code |
|---|---|---|
| An early restore by a life that the log has not named | The simulator checks each restore of a mover, and has this as a planted bug | Seed 138 fails |
| The short wait in a paused job | `a_paused_jobs_node_is_waited_for` | Fails |
| The short wait beside a holder that has restarted | `a_node_is_waited_for_if_the_snapshot_would_rest_on_a_holder_that_has_restarted` | Fails |

### What held

Each job's output and files were compared with those of a calm run.

| On a lab | Runs |
|---|---|
| A move's target or source, or its agent alone, was killed while an image arrived | One of each |
| A job that 6ecf0dcb had kept was resumed across a link, lost a node, was moved, and lost its cloud | One |
| Two nodes' images were damaged, and a third node was wiped | One |
| Beside a spare: cuts of 1 and 3 s, a one-way cut, one or both relays paused, a relay killed. None caused a rollback | Two |
| Stalls of 0.5, 1.2, 2, 3 and 3 s in turn. Only the second caused a rollback, and its node came back | Two |

A full disk, short memory, incompressible ranks and an overloaded relay were not tried on a lab.

## Messaging, output and Open MPI's ABI

The tester's own programs ran on labs that reorder 2 to 5% of packets and lose them in bursts. Each row ran once, on a busy machine. The programs are not in the repository.

| Tried | Result |
|---|---|
| A flood by about 20 ranks, at 6,000 to 30,000 offered messages a second each, under cuts, links of 3 to 40 Mbit/s, kills and pauses of relays, agents, nodes and registrars, and old disks | Nine runs lost, repeated and reordered none of 75 million, with 31 leaves. Two alarms were the judge's: it counted refused joiners as dead, and missed two returned messages that the job had printed in other words. A tenth run, on a build before 421fc61e, failed as that commit describes |
| A fixed-size load with every kind of send, cancels and spawns, under such faults and rollbacks | Three runs had no bad message. One ended with 1, as documented, since its stop file came during a replay |
| Two jobs that 6ecf0dcb had suspended, resumed, moved across a link, and then spawning under relay and agent kills at 30 Mbit/s | Both right. A first try made 100,000 blocking sends across the link, and was stopped unfinished after two minutes |
| Output in pieces from six ranks, to a file and to a pipe, through moves, an agent's kill and two rollbacks, and before an abort, a crash or `_exit` | Whole, and each stream in order |
| Both streams to one pipe, and ranks that print in turns | Reordered, unlike 6ecf0dcb. [Fixed](output-in-batches.md#what-the-batches-reordered) |
| 150 lines of results from C, and 27 from each of Fortran's three interfaces, against real Open MPI's, after a move and a rollback | Equal, but for three things below |

Open MPI 5 takes `MPI_OFFSET` as unsigned in `MPI_MAX` and `MPI_MIN`, and Open MPI 4 sums `MPI_REAL16` wrongly. Causeway gives the right numbers. Open MPI also calls an attribute's functions for communicators of its own.
Real Open MPI 4 did not finish the C program, so that build was compared with Open MPI 5's results.

One oddity is left. Under plain `--elastic`, a joiner whose error handler returns gets an error from its first barrier and runs on unadmitted, with every call failing. Two such joins waited 16 s, until a node's loss ended them. Since mended: that error ends the joiner under every handler.
