# What a history records

## The problem

A checker that reads the delivery protocol's sequence numbers checks that protocol against itself. If the
library numbered a resent message afresh, both ends would agree, and the program would get it twice.

## Options (reasoned)

| Option | Verdict |
|---|---|
| Record the protocol's numbers | Simple, and blind to the faults above and to anything in matching |
| Put a second identity in each message when recording | Changes the wire and the sizes, so the run checked is not the run made |
| **Record a hash of each payload, and the order of posting** (chosen) | Sees exactly what the program sees |

MPI's matching rule makes the last enough. For one sender, receiver, context and tag, the list of payloads
sent must equal the list received, with receives taken in the order in which they were *posted*. They may
complete in any order. Two equal payloads can hide a swap, but no program could see that swap either.

Sends of unknown outcome may or may not be in the second list. Matching greedily is wrong when payloads repeat:
with A (unknown), B (unknown), A (confirmed) sent and one A received, it takes the first A and reports the last
as lost. The checker keeps every position that could be right, and a property test compares it with a search of all choices.

## Killed writers

A write for each record is a system call for each message, and far worse on files served from another domain.
A shared mapping survives a kill but cannot move with its process. So records are batched for up to 100 ms, and a
killed rank loses its last batch.

The first design simply let a killed receiver's list be any subsequence of the sender's. A fixed-size job that
fails has only killed ranks, so that would have passed almost any history of exactly the runs of most interest.
Operations are numbered as they are posted, and a gap in the numbers shows where a receive was left open. Only
after such a gap may a message be missing.

## A second witness

The library writes the history, so a message that it drops before recording, or a record that it never makes,
would pass. The fault tests' program therefore keeps a ledger of its own, with random identities and its own
numbering, and the harness balances the ledgers between processes. It was first run on stock MPICH, to tell its
own mistakes from the library's.
