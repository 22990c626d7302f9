# The last wide runs

All runs are of a dev build of 15bea533, side by side on one shared machine of 32 cores, within 16 minutes. That was too much for it: the load was over 200
for minutes. The fault matrix and the outside suites were ended before they were through.

| Run | Result |
|---|---|
| Fault matrix, UDP | Of 331, 237 passed and the flood of 500 senders failed. The rest were interrupted or not begun |
| Fault matrix, `--block-udp` | Of 331, 223 passed and the same flood failed. The rest likewise |
| That flood once more, to trace it | Failed |
| Soak, seed 0 | Clean: 653 s, 21 jobs, 9,703,336 messages, 244 faults, 94 resizes done |
| Soak, seed 1 | Clean: 602 s, 12 jobs, 8,407,461 messages, 205 faults, 71 resizes done |
| Soak, seed 2 | Clean: 609 s, 12 jobs, 7,694,450 messages, 217 faults, 78 resizes done |
| Soak, seed 3 | Clean: 607 s, 11 jobs, 9,759,016 messages, 199 faults, 78 resizes done |
| Simulator, from seed 9,000,000, four minutes on two threads a mode | Failed: 0 of 6,200 plain, 1 of 3,800 `--protected`, 0 of 1,800 `--offers`, 0 of 4,800 `--keeping` |
| `tests/site/upgrade` from 0.5.0 (c8f2eab9) | Failed |
| A copy of it that masks the epochs' hashes, to trace it | Passed, there and back |
| MPICH's core, `io`, `spawn` and part of `f08` | 610 passed. `cartsuball` failed, as is known. Interrupted |
| `own-fortran` | 63 passed. Interrupted to lower the load |
| Its three interrupted tests once more | 1 passed before the end |
| mpi4py | 9 modules passed. Interrupted to lower the load |
| NetPIPE and ScaLAPACK | 2 programs passed, NetPIPE and `xdlu` first. Interrupted |

## The failures

None of them is fixed.

**The flood's receiver holds too much.** In `load::five_hundred_senders_flood_a_sleeping_rank_with_two_gigabytes` all messages are received and the job succeeds,
but the receiver peaks at 263, 283 and 272 MB, where the test allows 250. The test ends there, before it checks the history. It is an ignored test, which CI does not run.
We did not find what grew.

**An upgrade changes the hashes that `epochs` prints for old jobs.** An epoch's hash covers its encoded seats, and in format 7 `Seat` has gained `host`.
That is the cause as far as reading the code shows. Times, changes, places, output and statuses stay the same.

**One seed of `sim --protected`:**

```
seed 9001195 at 24.773 s: MessageId { job: JobId(1), to: MemberId(1), from: MemberId(4), number: 23 } is delivered, and was Some(Some("delivered")) before
```

After the second loss of power, rank 1 sends its messages 32 and 33 again, though it had reached 37, and no rollback lies between. So a copy has started from the old image on the same timeline.
A node that loses power loses its bookmark, and all its relays were paused a quarter of a second after the rollback's last step. Our reading, which is not proved: one relay still showed the step `Restoring`,
the node believed it, restored its ranks again, and released them when it caught up. If so, a restore must be tied to the node's incarnation.

**Shared file pointers took minutes.** `f77/io/writeordf`, `writeshf` and `iwriteshf` had run for 380, 557 and 573 s, of 1,800 allowed, when we ended their lab. In the second
run `writeordf` passed in 245 s. The `f08` forms of the other two [have been that slow before](fault-testing.md), but these runs do not rule a hang out.

## Tests that fail now and then

The full suite failed three tests at 16549714, on a busy machine, and only the last of them at b2ad065f.

| Test | Cause |
|---|---|
| `a_child_that_dies_with_a_thread_holds_its_rank` | By the code: the tracer caught a child's main thread still in the last stop's handler, and the two stops waited for each other. Fixed in a4c446fc |
| `a_job_outlives_a_shrinking_mtu_and_then_the_end_of_udp` | A link stayed at 5.6 Mbit/s with 39% loss, and the move missed its deadline. The test's rule against long packets also dropped batches of short ones, which only the lab's wires carry. It now turns batches off, with the same rule, work and deadline, and passed 5 of 5. A second model judged that as strict |
| `ranks_use_verbs_through_loss_a_dead_fabric_moves_and_a_rollback` | **Open.** It failed 4 of 7 times: after the snapshot, ranks run on by UDP, and each new try by verbs fails at once |

Our first guess for the last was a lost question, but "no answer" is printed only after the guests have gone. Two cures failed in three of six runs each, and are not in the code:
opening the device anew if nothing has come by it, and not blaming a session for losses in its first 2 s. With the latter, even the runs that passed were back on UDP half a second later, and three runs of the twelve stuck before the snapshot.
So a session's trial often arrives and its traffic does not, and a pass may only mean that `status` caught the moment. We do not know since when. Try 00990746 first, then 632e3d54, 1a32b563 and d7618dc6.

## Not run

- The last part of the matrix, on both carriers.
- MPICH's `rma`, `threads`, `errors` and `part`; `mpich5-fortran`, `intel-fortran`, `conda`, `conda-openmpi`, `openmpi4`, `openmpi5`, `intel`, `standard-abi` and `moves`.
- `tests/bugs/run --apart`, and the simulator's `--ranks` and `--load`.
