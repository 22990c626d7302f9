# The epoch protocol is reports on a version, not messages about steps

## The problem

A resize is a two-phase commit over up to 2,000 nodes in 8 domains. Any relay, agent, registrar or command
may die in any phase, and relays may keep nothing. The wide-area cost must not depend on the number of ranks.

## Options

Only the last was built. The others were reasoned about, not measured.

| Option | Why not |
|---|---|
| Prepare, vote, commit and acknowledge messages, with retries | Each message needs an answer to "what if its receiver restarted", for each of three roles and four phases. A job's start, finalize and failure would need three more such protocols |
| Agents read the Raft log directly | One wide-area connection and one vote for each node |
| One elected relay speaks for each domain | Its death costs a time-out and an election in the middle of a resize, and the budget for a killed relay is 1 s |
| The job is replicated state; nodes say how things stand; every relay folds | Chosen |

## What was chosen

A node calls one pure function of the job and its own processes, which gives actions and a report. A restarted
agent calls the same function, so it has no recovery code of its own.

**A report is about exactly one version of the job**, and a record takes effect only on the version that it
was decided for. That one rule replaces attempt ids on votes, "first decision wins", and the question of
whether a death came before or after a move's commit. Its price is that every event, even a signal, makes
every node report again.

**A report lists what is not yet so.** The fold is then a union, kept by counting, and a vote is the absence
of a finding. A relay says nothing but urgent findings until it has heard every node. The simulator counts 8
wide-area messages a relay and 3 round trips for a join, leave or move, of 8 ranks or 500, in a job of
2,000 or 10,000.

**Every agent follows all its relays at once**, and takes each record from whichever brings it first. That
triples control traffic: 59 kB a node for a join of 500. In return a relay's death needs no detection at all.
A relay's bytes were at first its nodes times the size of the change; [large records now pass from node to node](records-from-node-to-node.md).

**Liveness is an echoed stamp.** A relay's heartbeats prove one direction, and after a cut a stream delivers
old ones in a burst. So the leader sends its own time and judges a domain by the newest stamp that came back.
The same stamp dates all that the relay said before it.

**The log names the life of the agent that is to start each process.** Without that, a node that reboots
sees a seat with no process and starts the rank again, and a second copy would number its messages from
zero. The price: an agent that restarts between a job's creation and its own start fails that job.

**An abort waits for nobody.** At first an aborted attempt was to stay open until its targets had cleaned
up. On paper that let a cloud which was cut off while merely a target block every later resize, and the job's
end. Now those nodes just stop being hosts, and a node kills whatever it holds for a job of which it is no host.

## What went wrong

- **Deadlock between two sets of leavers.** Leavers seal only after earlier leavers have drained, and the log
  first recorded "drained" only when all leavers had. A leave that committed while a finished spawned world
  was still draining hung for good. It showed in 1 of the simulator's first 500 seeds, and in no test on real
  hosts. The log now drains one epoch at a time.
- **Healthy nodes evicted after their relays came back.** A relay that was unplugged, not paused, went on
  counting its nodes' silence. On its return they had only the second of confirmation in which to reconnect.
  Two of 200,000 seeds showed it. A relay now counts silence only while it hears the leader.
- **A node that had just returned was lost again.** The leader listed it at once, but took it off its list of
  silent nodes only at the next tick. A lab test that joined ranks there 40 ms after its return found this. The
  simulator did not, since it accepts the loss of any node that has been out for long.
- **A job whose cloud is gone for good could never close**, since a cut-off domain is never evicted. Closing
  by time-out would let `run` exit while ranks lived. So the user decides, with `cancel --force`.
- **`run` would have waited for ever** once all registrars had lost their disks: the new log knew no such
  job and said nothing. Found by reading; a test on real sockets now holds it.

## Measured

One run on a shared 32-core machine with a load of 45: 3 domains of 64 nodes, 60 ms, 0.1% loss, release build.

| | Seconds in all | Stall |
|---|---|---|
| `run` of 4 ranks of `true` in two domains, to its exit | 0.26 | |
| The same with 500 | 0.51 | |
| Join 500 to 200 | 0.84 | 0.12 |
| Leave 500 | 0.70 | 0.12 |
| Join 5 | 0.74 | 0.11 |

The program took about 0.25 s from one barrier to the next, and each resize includes the wait for one.
