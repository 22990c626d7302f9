# Communicators without agreement

## The problem

A new communicator needs a context that none of its members uses for anything else. MPICH finds one with an
allreduce over a mask of free numbers. Libraries duplicate communicators freely (HDF5 for each file, every window
and MPI file here too), and across domains each allreduce costs tens of milliseconds.

## Options

| Option | Crossings for a dup | Verdict |
|---|---|---|
| Allreduce over a mask, as MPICH | 1 with our collectives | Reasoned. Concurrent threads must retry, `MPI_Comm_idup` needs a state machine, and numbers run out |
| Rank 0 picks (its member, a counter) and broadcasts | 1 | Reasoned. Exactly unique, and still a wait |
| **Hash of the parent's context and how many it has derived** | 0 | Built |

MPI makes all members call a communicator's constructors in the same order, so each can count alone. For
`MPI_Comm_create_group`, which only the group calls, the count is kept for each tag and group. An intercommunicator
hashes a proposal from each side. A message may then arrive for a communicator that does not exist yet; it waits among
the unexpected ones.

The price is that 61 bits can collide. Only communicators that one process holds at once matter. With a million of
them the chance is about 2 in 10 million. The process would see it as it opens the second, and that call fails.

## Measured

Six ranks, one a node, in three domains 60 ms apart, no loss; mean of 10 calls in a row on the slowest rank; one run on
a shared machine. Stock MPICH 4.0.2 ran over TCP on the same lab, opened.

| Call | Causeway | MPICH |
|---|---|---|
| `MPI_Comm_dup` | 0.003 ms | 131 ms |
| `MPI_Cart_create` | 0.006 ms | 131 ms |
| `MPI_Comm_create` | 0.003 ms | 133 ms |
| `MPI_Comm_split` | 33 ms | 252 ms |

## What followed

- Collective plans need a placement that all members share. A child inherits its parent's agreed epoch. A communicator
  of a group starts from its parent's *first* epoch, because the agreed one may be changing on another thread.
  Two groups that meet swap their newest maps and take the later, which holds both.
- `MPI_Comm_split_type` was silent at first, since every rank is told that it is alone on its node. MPICH's suite
  requires a null result when ranks give different hints, so it now takes one crossing.
- Five of MPICH's error tests fail because communicators never run out.
- A program that leans on `MPI_Comm_dup` as a barrier would break. MPI does not allow that, and no suite does it.
