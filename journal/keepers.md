# A keeper for each rank

## The problem

An agent may be killed alone and restarted, and its ranks must carry on. A rank whose parent dies loses
two things: nobody can collect its exit status, and its next `printf` hits a pipe with no reader.

## Options (reasoned, not timed)

| Option | Cost |
|---|---|
| The agent is the parent, and a restarted one watches by pidfd | The exit status goes to init, so a crash and a clean exit look alike |
| Output goes to spool files that the agent tails | No back-pressure: a chatty rank fills the node's disk during a cut. A script that writes to `/dev/stdout` truncates the file |
| The library reports its own exit and carries its own output | Misses wrapper scripts, programs that crash before `MPI_Init`, and anything after `MPI_Finalize` |
| One supervisor a node | It is a second agent, with the same question about its own death |
| **A small parent for each rank** (chosen) | One more process a rank. Its death affects that rank only, and is reported as the rank's |

Keepers listen and the agent connects, not the reverse. A new agent lists their sockets and so knows
when it has heard from all. Had keepers dialled in, it could not tell a slow one from a dead one, and
would have had to report a live rank as lost or wait on a timer.

## Order of output through a move

The first plan was to number each copy of a rank and have the console hold the new copy's output until
the old one's had ended. That needs an end marker from a node that may be switched off at once. Instead
the source flushes before the image counts as sent: the console has all the old copy's output before
anyone can vote, and the new copy writes nothing before the decision. Unfinished lines are held by
member, so a line may begin on one node and end on another.

Standard input works the other way round. The keeper keeps the pipe's read end too, so it can subtract
the unread bytes from those it wrote; the new keeper asks the console from that offset.

## A blocked console must not hide a death

Reporting an exit only after its output is flushed is right for a clean exit. For a crash it would let
`causeway run | less` keep survivors waiting. So a crash is reported at once, and the unflushed output
only keeps the job from closing.

## Orphans, and a second process with the ticket (reasoned)

A keeper adopts its rank's orphans, and reaped none until the rank ended. It now watches `SIGCHLD` through a descriptor, in
place of the rank alone. And since children inherit the ticket, the agent notes the first process to use it and refuses any other.
