# A second reading of six replaced tests

By a tester (a model) who wrote none of the changes. It read the diffs and pages, and ran none of the tests.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a-paused-home-nodes-lock-blocks-the-replay` | Yes. It demanded progress while a paused process held the lock. Only replacing the inode gives that, which loses outsiders' writes | On answers, yes: same files, same status, no `BlockingIOError`. On progress it is weaker, of necessity: the script ends the fault, but only once `run` has named the node and its files. A silent wait fails. Accepted |
| `a-paused-home-node-keeps-a-lock-file-from-the-replay` | Yes, for that reason. It also passed a job that failed in any other way | Stricter on status, and weaker on progress in the same way. Accepted |
| `one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked` | Too lax: it forgave one stall of any length, and one under way at its end | Stricter: it only adds conditions. Accepted |
| `a_movers_old_neighbour_sends_nothing...` | Its set-up was. If the first snapshot voids east's vote, the move is rightly refused and no commit is hidden | Yes. Assertions, times and the five tries are unchanged, and it still fails if it never hides a commit. Accepted |
| `a_drain_or_stop_covers_an_agent...` | Yes. It demanded that undraining one id remove another's mark, which is the namesake bug | Stricter: it checks the refusal, that the mark stays, and that naming both removes it. Accepted |
| `an_agent_that_returns_with_an_empty_or_old_disk...` | Yes. It demanded a refusal that breaks E17 | Stricter: the move must succeed, the job progress, and the rank come back. Accepted |

Gaps, none of which blocks the change:

- In both lock scripts a silent wait ends as "could not try" (2), and should be "wrong" (1). A rollback that waits for an operator is a cost in availability.
- The lossy script ignores steps that end in the fault's first 5 s, which is when two of the three remedies act. Its limit is 3 s, so it does not show C9's 0.5 s.
- The refusal "lost its state directory" remains in `agent/src/job/mount.rs`, and no test looks for those words any more.

## Scripts that began too soon

These changes have had no second reading. No check, limit or fault is changed.

| Script | Failure | Change |
|---|---|---|
| `a-rollback-waits-for-good-for-a-lock-that-the-job-never-had` | Its second job started before the restarted node had joined | The job waits for its nodes |
| `grow-goes-back-onto-a-node-that-it-called-free` | Once, at a load over 100, `grow` found a rank with no profile. Rank 0 said "running" without knowing that the others had called `MPI_Init`. That cause is read, not proved | A barrier comes first |
| `a-cut-after-a-nodes-shutdown-ends-the-job`, `two-nodes-that-shut-down-seconds-apart-end-the-job` | None seen. They read a cloud rank's pid from the output, where rank 0's "running" can come first | They wait for all four pids |
| `one-interruption-keeps-grow-from-stopping-the-nodes-that-it-started` | None seen. The ranks had to open their sockets in the time that a node takes to start | The node starts when both have |
| `open-directory-that-a-cloud-lacks-stops-snapshots-and-moves` | None seen. Its set-up gave three ranks' lines under a second to arrive | It waits up to 30 s |

## Changes that a second reader has judged since e5adb7ec

Each reader was a tester (a model) that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `nothing_that_follows_a_lost_write_is_seen` | A node asks for the disk's room each second, and could hear of the full disk before the write, which then failed as at home. The fault is now a limit on file size, which no node can foresee. The full disk has its own test, with both exact outcomes | Accepted by two readers |
| `a_file_that_came_after_a_listing_counts_if_the_job_has_read_it` | One `cp` became `mv`, since a freshly written input now brings a snapshot | Weaker: the input is easier |
| `run/output/comparison.rs` | Two forms of log must only lose nothing, and may now be doubled | Weaker. It is [an open bug](bugs/piped-logs-that-name-their-steps-come-twice-after-a-rollback.md) |
| `tests/site/boot` | Its parts run on four machines, each with the old limit. The MPI-IO case has 2,000 holes for each length of run | The parts are accepted, and the smaller workload only as a cost |
| The two shutdown scripts, `one-interruption-keeps-grow...` and `open-directory-that-a-cloud-lacks...` | They wait for their set-up | Accepted |
| Five scripts on finished nodes | They wait until only home's ranks are left | Accepted |
| `what_a_leaver_that_is_killed_after_the_commit...` | [It aims again after a miss](fault-testing.md#a-leavers-kill-that-came-late) | Accepted |
| `a-replay-misses-the-temporary-file-of-a-neighbour-that-resumes-later` | New | Accepted, but it passes if its hold misses the rank |
| `an_agent_that_returns_with_an_empty_or_old_disk...`, `a_replay_may_not_leave_out_an_earlier_file...`, and the scripts of the staged input and the untimed farm | A wait for the agent; an expectation that follows an undone fix; events in place of times | Accepted |
| `the_steps_after_a_replay_keep_their_coarse_readings` | Two forms were dropped | Weaker. They are now a test that is expected to fail |

## The tests that went with the guesses, since c8f2eab9

The reader was a model that wrote none of the changes. It read the diff of `tests`, `bench` and the crates' own tests, and each deleted script beside its replacement.
It ran only what it restored. Older text on a bug's page may name a test that is gone; the page's `Test:` line is current.

### Weaker or lost, and restored

None had hidden a bug. The whole table of inputs failed once in two runs, on four cores at a load over 100: its one registrar did not answer for 6 s, before any loss. The cause was not found.

| Test | What had happened | Now |
|---|---|---|
| Two scripts on a contended lock directory | 8 ranks × 100 turns and 2 × 150 had become 8 × 10 | One script has both workloads, and a stop no longer passes |
| `mkdir-fails-while-a-rank-from-another-node...` | 2,000 rounds in C had become 30 in a shell. The bug showed in 3 of 6,000 calls | Back, unchanged |
| `a-replay-misses-the-temporary-file-of-a-neighbour...` | Unchanged, but its directory was now served, so its hold never found the rank | It has `--scratch`, fails if the hold misses, and demands the stop |
| `a-finished-cloud-ranks-append...` | The same: no test had a claim outlast a finished rank | Served, it may not stop. With `--scratch` it must |
| Piped farms and children | The pipe was compared with another stream of the same job, and counted. Both could be wrong alike | No result may come twice, and the Monte Carlo farm must equal an undisturbed run |
| A Python import, `du` beside an editor's link, classic netCDF with `nc_sync`, `tar`'s directory time | The rows named as their replacements had other workloads | Rows `imported`, `measured`, `fed-netcdf-3`, `newest` |
| `the-registrars-record-success...` | No row asked `status` | Each row that stops does |
| `random_groups_see_what...` | Its third seed had been dropped when it got a second loss | All three run |
| `bench/attrition` | It ignored the whole hidden directory, and so a journal that was left | It ignores only `undone-N` |

### Accepted

| Change | Why it is as strict |
|---|---|
| `lab.sh` names `go`, `stop` and three more flags as feeds, and some tests add their own | The old code let any flag appear. No test of a changed input uses those names, and a feed lifts no other obstacle |
| The harness sets `CAUSEWAY_OUTPUT=live` | Its tests read lines as they come, as before, and a marker breaks any comparison with an undisturbed run |
| The independent check drops lines that a marker withdraws | A marker with a wrong count leaves a gap or a repeat in a client's numbers, which the judge finds |
| `tests/undo` leaves `undone-N` out of its trees | The rule keeps those. A unit test demands that nothing stays after an equal replay |
| The other scripts on changed inputs | Most took the right answer or a stop. Their rows demand the warning, the name and untouched results, at home and in a cloud |
| The other scripts on temporary names | Most took either outcome. Their rows must succeed when served, and otherwise stop at a stated name |
| Shutdowns give 143, monitors need `--kill-leftovers`, Slurm's late signal may come twice, `--elastic=2`, a shared window needs one host | Each is the new rule, with the old workload |
| A cloud's shell at home | It now runs under the packaged agent, and must reach neither its key nor its memory. Under an agent with the ranks' own user, the key is a stated limit |
| `cut_during` gives its command 24 s, and gave it 12 | The deadline ends the cut, so the fault is longer, and no assertion changed. It no longer shows that a move reaches adoption in 12 s at 400 ms. A like move into a view of home took 6.7 s with c8f2eab9 and 7.1 s now, once each |
| The harness drops cargo's `LD_LIBRARY_PATH`; `--files` for a private Python; `--shared-tmp` for outside suites | Set-up that the old lab gave for nothing. The slow join that the path showed is an open bug with its own script |
| The idle mapping's script takes a snapshot before its cut | The check and its limit are the same. It was not tried without its fix. A cut during a snapshot stops a cloud's ranks until it heals, which costs only time |
| `a-rollback-takes-a-locked-file...` names its file as a feed | `flock` opens it for reading, so the other writer changes an input. The line that must survive is checked as before |
| `a_rollback_removes_a_lost_nodes_later_files...` names its temporary directory as a feed | Its outsider changes an input there. No assertion changed |
| Unit tests of comparing lines, copies and courses | They went with their code |

### What now stops, and used to go on

These follow from the rules, and are their price.

- In a host's own temporary directory, after its ranks have parted: `rm $TMPDIR/mine.*` beside a neighbour's files, a common lock file, equal copies of one input, and removing a common tree at the end.
- Without `--feed`, until the next snapshot: archiving from a directory that the job has listed, and a new file beside a Python script that has imported a module since the snapshot.

### Gaps

- Held output, the default, is not under the independent check or any test of `tests/recovery`. One script and one property cover it.
- The rows on inputs have one rank, whose node is lost. Several old scripts had a second rank that survived.
- No test demands `MPI_ERR_RMA_SHARED` of ranks from several hosts that a move has put on one node.

## The staggered shutdown's SIGKILL

The script killed the first node as soon as its first job had ended, after 21 s, though it states 30. That raced with the second job's own end, and lost once under load. It now waits for that end, up to the 30 s.
A model that did not write the change found it as strict: a build without the fix is still wrong, and the present one is right, once each.

## Changes since ae3eedaa

A model read the changes to existing tests from ae3eedaa to 7fa99e65. It ran none of them, and did not look for unlisted changes to unit tests.
It found no changed seed and no longer time limit.

### Weaker

| Test | What is lost | What would restore it |
|---|---|---|
| The coordinator's model check | Once a move has let holders go, any fault, even an earlier one, excuses a failed job. That has since been confined to the new model of a long move, so the older models are as strict as they were | Model the snapshot that a leader takes first |
| `the_ordinary_day_of_a_model_stops_nothing` | Three workloads were eased to pass: `cat` became `read` twice, and `cp -l` became `cp`. An equal copy of a file that `cat` has read now stops a rollback | Tell an `fstat` that matters from one that does not |
| `an_input_that_is_rewritten_after_the_move_stops_the_job`, `ranks_that_share_a_temporary_file_move_together_and_overwrite_no_other` | The timing was changed to pass: a snapshot precedes the script's write, since one within about 2 s of a close now stops the job | [An input's `close` is now heard](bugs/removing-an-input-just-after-its-last-use-stops-a-moved-rank.md). The first still fails with its old timing, and needs the same for an exit, by which `grep -q` closes its file. The second needs it for a rank's own file |

### Narrower, because the rule is

These keep their checks, but the product promises less than it did.

| Tests | Change | Is the new stop tested? |
|---|---|---|
| Six on files that home ranks map | They need `--feed` | In the crate |
| `a-jobs-own-named-pipe-rules-out-a-rollback` | It needs `--may-repeat`, so the bug in its name is back by default | Yes |
| `rollback-brings-back-temporary-files-that-another-process-has-deleted` | The removed file is read before the snapshot, not after | Yes |
| The harness, the soak and two more | Stop flags, and one file whose mode changes, are feeds. The harness sets two for every job | Yes |
| The simulator's checks | A suspended job may drop its snapshots, and a rollback may complete a move. New checks judge both | No new stop |
| The unit test of parity | The old codes lose one shard, not two, since the owner stands for one. Wider codes are sampled | No new stop. A lab still loses pairs of nodes |

### As strict, or stricter

- Refusals that became moves (System V, signals, wrappers, children) check the move. Tests that needed any obstacle have another.
- The five deleted stories of unseen inputs are in the main table, which also demands the culprit's name.
- The tests of catching up, archived output and network disks have more rows.
- Two scripts expect status 75 for 1. The Slurm script still demands 8 CPUs.
- `grow --once` asks for the old behaviour. The operator's day pins no epoch, but still counts one recovery.
- `tests/nuopc/run` has a harder model, but one cloud where it had two.

### The independent judge must not allow status 75

Only a job with a snapshot is kept. The jobs that are meant to fail with a node have none, and those that have one must outlive every loss. So 75 there is a failure to recover.

### Two later changes

- `receive_from_an_abandoned_timeline` is as strict: it skips only receipts that the forgery would leave unchanged. That one of those caused its miss is not shown: payloads are salted with the clock's microseconds, so two posts should differ.
- `a_mapping_that_is_made_writable_after_a_snapshot_goes_back` now needs `--feed`, like the six above. It has had no second reading.

## Cancelling a send whose receive is posted

The test demanded that such a cancel fail, and once under load it succeeded. That is right for a send that has not left yet, which we infer was the case. The test now proves the match first, with a later synchronous send.
A model that did not write that found it weaker, since the receiver no longer had to refuse. So the race is back too, and must end with the message received exactly if it was not cancelled.

The same reader finds the model of a long move excused too widely, since its spare is let go in every run, and would like a twin of the mapped table's test that demands the stop.

## The operator's day and its drained node

`watch-spot` was once killed before it had printed, by all signs because the standing offer had already stopped its empty node. The test's cloud now waits for the watcher. A model that did not write this found the assertions unchanged, and the cancel's test as strict as before.
It noted that the wait would also hide a stop that came too soon, and that `shrink` may still race with `supply`, which nine runs did not show.

## "The ranks grew"

`ten_bursts_leak_nothing` compared the ranks' resident memory, which counts what `malloc` keeps after the longest backlog: 18 pauses and no move took six ranks from 26 to 102 MB.
The witness now trims its heap before each reading. A model that did not write this planted leaks: at 1 MiB a move both tests fail, at 0.75 only the new one, and at 0.5 neither.
With no leak the old test used up to 83% of its margin, and the new one 65%.

## Five tests that failed on a starved machine

A tester (a model) that wrote none of these read each against its commit. It built nothing, so it planted no bugs in them.

| Test | The author's reason | Verdict |
|---|---|---|
| `a_job_that_cannot_be_protected_is_told_once_and_runs_on` | It counted the cause's text once, but after six seconds the console's own look names the cause too, by design | The old test was wrong. The new one is stricter: the one other line must be the warning that the job would not survive |
| `the_world_changes_only_at_the_joiners_call_site_in_python` | Joiners spent their 30 s in pyenv's shell shim | The old test measured the shim. The new one has the same interpreters, resizes and checks, and is as strict about call sites. It no longer joins through that script |
| `cut_a_half_finished_move` | West's copy had to fit in the seconds before the registrars know of the cut, and a late pause let the move commit before the cut | The old scene was wrong. The new one is stricter, since a paused rank holds the commit until the cut has begun. With `--nodes 1`, which CI does not use, the rank that it pauses may be west's mover |
| `relays_that_restart_do_not_make_a_link_seem_slow` | Its subject is a forecast, yet it needed 20 MB to move within 15 s. It also passed when the rank had not told its size | Stricter about the forecast, which now needs the real size, and is never below the figure that refuses a deadline. **Eased about time**: the move has the default deadline, of over 30 s, and `--deadline 15` is never passed |
| `holds_through_moves`, in tests/files/kinds.rs | A move that is pending on its closing snapshot is a right answer | The checks of files are unchanged, and a refusal still fails. **Eased about time**: a pending move now has the harness's patience to settle |

Neither time was a promise, so both old tests could fail a correct system. But a replacement must be as strict, and the last test had caught a real slowness. So both limits are back:
`holds_through_moves` is as it was, and the relays' test keeps its new check of the forecast and again passes `--deadline 15`. Both can still fail on a starved machine.

## Elastic jobs that no longer succeed

These contradicted [changes of behaviour](late-errors-and-steps.md). Their author (a model) replaced them, and they have had [a second reading](second-readings-of-the-wrong-answers.md#elastic-jobs).

| Test | Old claim | New claim |
|---|---|---|
| `a-late-error-costs-a-call-its-result` | A wait for a send returns no late error, and the job gives 0 with some unclaimed | In C and Fortran it may, and the job gives 1. Results and counts are checked as before |
| `survivors.c`, `deaths.c`, `stranded.c`, `a-death-hangs-a-long-send-to-a-survivor` | A barrier returns success | Or class 113 |
| That script, `a-death-hangs-waitany-for-a-survivors-halo`, `sendrecv-with-a-leaver-hides-that-its-message-was-returned` | The job gives 0 with errors unclaimed | The program claims them, and gives 0 |
| `a-rebooted-cloud-node-refuses-the-jobs-next-ranks`, `node-shutdown-ends-a-job-whose-handler-aborts-or-sets-a-flag` | A program with the default handler outlives a rank | It sets `MPI_ERRORS_RETURN`, and does |
| `what_a_leaver_that_is_killed_after_the_commit_never_received_comes_back`, `phases::leave::`, `a_killed_leaver_is_no_success` | A leaver's death is forgiven if an epoch tells of it | It never is |
| Five refusals in `sites::`, and that module's unit tests | Plain `--elastic` refuses a site that looks doubtful | It refuses all. A count refuses a set-up barrier and an unproven copy |
| The scripts of a leaver's clean-up and shared files, the witness, the independent check | A rank leaves with files open | It does with `--leave-unclosed` |

## A snapshot that needs one node's input

`homes-copy-is-never-tried-on-a-ranks-own-node` keeps an input open that only one node has. It demanded that `snapshot` succeed, and failed in the first whole run after such a snapshot was no longer called safe.
It now demands that `snapshot` end as incomplete and name that node. Its faults and its verdict are as they were.

## The model of files on NFS

`parted-ranks-random-calls-disagree-with-one-disk` maps files for writing on ranks that have parted. That now stops ranks of one host, so the script failed in the first whole run.
Its ranks are now hosts of their own, on the same node. Its seed, calls, moves and verdict are as they were. It needs emulated machines, and so stays out of the gate.
A second reader (a model) found it as strict about NFS's caches. But no host parts in it now, so the keepers' checks of a parted host no longer meet its random calls on NFS. Other scripts there still part hosts.

## A race for an inode number

`a-namelist-with-the-inode-number-of-a-copied-log-changes-in-a-later-rollback` needs a new file to get the number that a rollback has freed, and now and then none did. We guessed at other processes on the disk, but the
script has a disk of its own. The console's `handover`, which is made anew all the time, had the number in 7 of 17 looks.

The script now keeps the old file open until it wants the number, and pauses the console's host while it takes it. Its faults and verdict are the same. It passed 15 of 15 times, and was wrong 3 of 3 times with its fix taken out.
A second reader (a model) found it as strict: the number is still freed after the rollback and taken before the next snapshot, and a run that misses it does not pass.
