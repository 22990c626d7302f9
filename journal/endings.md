# When an exit with 0 is a success

## The problem

A rank can exit with 0 though its work was cut short: by the `SIGTERM` of its node's shutdown, or because a command that it left running was killed. Five open bugs lay here, and two were false successes.
Each earlier fix had guessed, and the next had undone it.

| Guess | Right for | Wrong for |
|---|---|---|
| Doubt every signalled rank, and roll back when its node goes | A result that is written after `MPI_Finalize` | [A last checkpoint](bugs/a-shutdown-of-all-nodes-undoes-the-checkpoint-of-a-job-that-ended-cleanly.md), which the rollback undid |
| Trust a rank that finalised after the signal | That checkpoint | [A rank that waited in `MPI_Finalize`](bugs/a-shutdown-while-a-rank-waits-in-finalize-loses-its-result-and-the-job-succeeds.md) |
| Have the library say which came first (not built) | That rank, in C | Python, which takes the signal before the call and runs its handler after |
| A command that holds no output is a monitor: kill it after 20 s, and succeed | `vmstat` | [`gzip restart >log 2>&1 &`](bugs/a-ranks-long-background-command-is-killed.md) |

## The rule

A rank that had a stray `SIGTERM`, or whose command had to be killed, has not succeeded. The first gives 143 and the second 1. Files stay as they are, so the status is the only price of a needless doubt.

- The keeper counts a signal only while the rank or its commands run. That replaced three flags in the agent, which had tried to order signal, exit and the job's end from messages that come by different ways.
- The mark travels with the rank's image, or a move would wipe it out.
- Once a finished job has logged such an exit, it drops its snapshots. A later loss of any node would otherwise undo the checkpoint after all.
- The exit is held until 3 s after the signal. Slurm signals `run` too, which passes that on after a second, and a quick rank would have looked stray. A node that goes within those 3 s is an ordinary loss.
- Now that killing fails the job, all commands get 10 minutes, whether or not they hold the output. The 2 s of a spawned rank became 20 s, and a drain no longer hurries any. `--kill-leftovers` is in the log, so that `set` can free a job that already waits.

A `SIGTERM` that somebody sends to one rank alone, which handles it and runs on, does not count. No shutdown spares the keeper, and stock MPI gives 0 there too. To see it the library would have to own every handler, and tell the job's own signals from others'.

The cost is two scripts reversed. A job that saves and finalises in a shutdown gives 143 where it gave 0. One whose handler exits with 0 after `MPI_Finalize`, on a node that goes over 3 s later, gives 143 where it rolled back and succeeded.

## A slow shutdown at home

The leader waited 20 s for the node of a rank that `SIGTERM` had killed, and a shutdown may take 90 s. [Two fixes](bugs/a-slow-shutdown-of-a-home-node-ends-the-job.md) let the agent leave early, and lost other ranks' checkpoints.
Waiting longer has no such race. It is done only for a rank that died of the signal, since one that saves and exits must still end the job before its node goes.
A handler that saves and then raises the signal again has the same status, and its checkpoint was rolled back in a shutdown of all nodes. The keeper now sees that signal being sent, and such a rank gets the 20 s of one that exits.
To count it as finished, and drop the snapshots, would end the job at each spot notice under a shell with an exit trap, which raises the signal again too. A node that goes within the 20 s is an ordinary loss.

## Finished nodes in the log

[An earlier fix](bugs/a-finished-nodes-reboot-fails-an-elastic-job.md) kept this out of the log, because each entry makes every node report again. So a new leader did not know.
Now the first batch is logged at once, and later ones a second apart, and only when the leader has nothing else to log. A job whose nodes finish apart pays about one more round trip at its end; that was not timed.
Batching by complete rounds of reports was rejected: 2,000 nodes that finish one by one would make 2,000 rounds.
