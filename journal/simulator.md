# One simulator for the whole cluster, with the real registrars in it

## The problem

The lab's fault tests take seconds each and meet a narrow window only by luck. The promises need many thousands of
orderings, and a way to see a failure twice.

## Options

| Option | Verdict |
|---|---|
| Run the tokio daemons under a deterministic runtime | Not tried. It would cover the drivers too, but needs every socket, thread and process call replaced, and ranks are not tokio programs |
| A simulator for each protocol | Simpler, but blind to what lies between them |
| One event loop over the I/O-free cores of all roles | Chosen |

The first real bug that it found lay between two of them: delivery makes leavers wait for earlier leavers, and the
log waited for all leavers together (see [the epoch protocol](epoch-protocol.md)). Neither part was wrong alone.

Raft is inside, not stubbed, because the restart rule is ours and not the library's. Half of the seeds leave the
real link out, since it repairs the very losses that delivery has to be shown to survive.

The price is what stays outside: the mesh's streams and routing, the agent's handling of processes, and the barrier
in the MPI library. Only the lab's tests cover those.

## What the failures were

Of the first 68,500 runs, 11 failed. One cause was a bug in the product, and three were in the simulator:

| Seeds | Cause |
|---|---|
| 1 | The leavers' deadlock |
| 4 | The model program was not legal MPI: a child finalized while its sibling's synchronous send to it was open |
| 5 | The check for *done* counted a stopped copy that an earlier, aborted move had left on a cut-off node. Nobody waits for those, by design. Two of the five were traced |
| 1 | A leader committed, told the nodes and lost its disk within one step, and the checker, which read registrars' state between steps, never saw the commit. Registrars now hand over what they apply |

The first sweep of 200,000 then found the second real bug, in 2 seeds: nodes evicted just after their relays had been
unplugged. That is too rare for the 2,000 seeds of each test run, so it has a scenario test of its own.

## Planted bugs showed holes in the tests

- "An observer counts its own pause as silence" went uncaught for 2,000 seeds. As far as can be reasoned, a second
  defence hides it: relays must agree for a second that a node is silent, and in that second they hear it. It was
  replaced by "evict on one relay's word", which needed a new fault, a cut between one relay and one node. A
  scenario test covers the pause.
- The model check missed "done while the old copy lives", because its kill took effect at once. A kill now takes a
  step of its own.

## Counting

The first count of a resize's wide-area messages gave 12 or 13 a relay, varying with the size in both directions. The
simulated relay answered each agent's message at once, so whether a passing state was reported depended on the order of
events in one instant. The daemon answers a batch at a time. With the simulator doing the same, the count is 8 at
every size.

## Resuming

A resumed job has a new id, and every check files its facts by job. Judging both under the first id would have confused two `resume` commands of one directory, which the simulator allows since it has no claims.
So the heir gets a copy of its origin's snapshot, messages and output, and is judged from there as after a rollback. The first try copied the messages but left the snapshot's own record of them under the old id, which failed 25 of 1,500 seeds at the heir's second rollback.
The other two failures were real: [a restore that outlived its job](bugs/a-rank-is-restored-after-its-job-has-closed.md). Then 4,000 seeds of `--keeping` and 2,000 of `--mishaps` passed, with 1,148 resumed jobs.
Another 20,000 of each found [a job that failed after every `resume`](bugs/a-job-whose-spawned-rank-was-killed-as-it-left-fails-after-every-resume.md), in two seeds.

## A resume that gets no answer

One of 40,000 seeds of `--keeping`, 7016019, failed with a job that lost its console "without cause". A `resume` had reached a leader with no quorum, and gave up after 7 s. The registrars later committed it, and so made a job whose console had gone.
The check already counted an unanswered `run` as a console's fault, and now counts an unanswered `resume` too. A refused one still excuses nothing. With that, the seed's job is kept again after 30 s, resumes and finishes.
A second reader (a model) found the excuse sound. Like the others, it holds for all of a seed's jobs, and not only for the one concerned.
