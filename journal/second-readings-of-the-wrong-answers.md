# Second readings of the wrong answers

Each section is by a tester (a model) that wrote none of the code. Its judgements are model-labelled.

## Slurm, consoles and a node's system files

### Changed tests

| Test | Judgement |
|---|---|
| Seven scripts of `apart.tsv`, moved from 953f10fe to 6ecf0dcb | Their checks are unchanged. What they said of 953f10fe's jobs is now the refusal's script, which also covers `drain` and a running job. [One way round it](bugs/a-job-of-protocol-6-passes-through-the-last-release.md) was left, and is closed |
| `upgrade-kept` | Stricter: it no longer drops repeated lines |
| The samples of protocol 6 | Those of 7 get the same checks and one more. The handover of 6 stays, for the refusal |
| `a-requeue-repeats-a-log-that-the-script-has-archived` | It contradicts the remedy. Its successor demands an undisturbed run's log, with no gap or repeat |
| `lost-console-ends-a-detached-elastic-job-with-a-cloud-rank` | Stricter about files, but its program now handles a death, as the remedy needs. The first script's claim, that the console's node costs no rank, is given up. A program with the default handler ended with 101 (one run) |
| `a-models-own-status-after-its-save-at-sigterm-is-hidden-under-slurm` | The same checks. `bash -c SCRIPT MODEL` needs `--own-arguments` |
| `a-second-hard-linked-backup-stops-a-rollback-and-resume` | As strict but for the stop, and it now checks the backup |
| `a-slurm-signal-that-is-late-on-a-node-comes-twice` | Strict again |
| `nodes_share_a_step_only_as_far_as_the_ports_demand` | It failed as committed: it wanted 96 nodes a step for 50 ports, where 74 is the least. The case was corrected, and the code left |

### Bugs with no fix

| Bug | Judgement |
|---|---|
| The late signal | Agreed. One slow signal and two quick ones are the same `kill`s, and to drop a true one is worse than to repeat one |
| Directories' times and inodes (three scripts) | Agreed. `stat` does not name the field, so a refusal would catch `mkdir -p` beside an archiver |
| A copy that is made during a replay | Agreed that no refusal can see a reader on another client. A replay under hidden names would end it, so this one is too costly rather than impossible |
| A sorting that keeps its time | Agreed. Only the time of change tells, and `ln` moves that too |
| The marker | Agreed. Every other proof is as visible, or disturbs locks |

### Trials

Each ran once.

| Trial | Outcome |
|---|---|
| An elastic job's console is lost after a join, or during a cut that then heals | It goes on without its cloud ranks. After the cut a new one joins on the same node |
| The same while a cloud rank writes as a leaver, or before or after `MPI_Finalize` while the others are there or past it | The job fails, and says why |
| The same while only the cloud rank is in `MPI_Finalize`, with a file to write after it | It fails under the default handler. Under `MPI_ERRORS_RETURN` it gives 0 with a warning and without the file, as when that rank's node is lost |
| A heterogeneous job of two wrapped programs, in shared steps, is suspended and queued again | Right |
| A node reboots inside a shared step | `srun` ends the step, it is started again, and the job is right after a second rollback |
| Slurm kills a job whose script then renames its log | Refused and kept, as the manual says |
| `python -m mpi4py ./model.py`, with an executable script | By reading, refused as two programs. Mended |
| The next node has a patched Python module, compiled | It runs on |
| It has its own `/etc/rocky-release`, to which `redhat-release` links there, and its own `/etc/hostid` | The job was stopped, or failed since it ended first. Mended |
| It has a patched module with no compiled form, or an equal file of over 1 MiB with another time (`magic.mgc`) | Stopped and kept for `--feed`. Packages and images keep their files' times, so this was left |

## A node's own disk, deliveries and a mapped file's other name

The four fixes changed no earlier test. They added `tests/moves/own_disk.rs`, one unit test and one script.

| Bug with no fix | Judgement |
|---|---|
| A moved rank misses what a script staged | Agreed that no refusal is both complete and harmless, since a rank's later looks are unknown. Asking the first node about each absent name would end it while that node answers, so it is too costly rather than impossible |

| Trial, once each | Outcome |
|---|---|
| A rank appends to a log on a local disk as it begins, and a node is lost | The job was lost, where the release before gave 0. [Mended](bugs/a-write-to-a-nodes-own-disk-costs-the-job-its-snapshots.md) |
| A write by a wrapper, `cp`, `tar`, SQLite, `mkstemp`, `fopen`, `posix_spawn` or MPI-IO | Each is noticed |
| A write by a static command, one under `env -i`, an ended rank or a former neighbour | Silently missed. [Open](writes-to-a-nodes-own-disk.md#the-rule) |
| With `$HOME` on a local disk: numpy, git, perl and gfortran | They write nothing. IPython makes `~/.ipython`, and so holds its host |
| A moved rank makes and removes `/tmp/x`, and a stranger makes it on the first node seconds later | Status 1 with the name, where the release before gave 0. The stranger's file is whole. It was left: to tell that from a file made before the removal would cost each removal a round trip |
| A home rank's mapped file has its only name among 60,000 directories, 1,900 deep | Three to five refused moves. If the name is moved between them, [the mapping freezes](bugs/a-shared-mapping-is-frozen-if-its-other-name-is-moved-during-the-search.md) |

## A moved process's state

### Changed tests

| Test | Judgement |
|---|---|
| `random_groups_see_what_an_undisturbed_run_sees`, `a-moved-ranks-ended-child-has-status-0-without-root` | They had gained `CAUSEWAY_NEW_IDS=allow`, which hid that an ordinary program was refused. The refusal is gone, and both are as in the release |
| The scripts of raw calls, of 64-bit inodes and of a static command, and `spending.c` | They gained checks and lost none |
| `a_filter_that_the_agents_have_too_holds_no_rank` | It waits for its wrapper's pipeline to have started. It checks the same, and a refusal before that loses nothing. That refusal was not reproduced |

### Bugs with no fix

| Bug | Judgement |
|---|---|
| A command gets a moved rank's pid | Agreed. A released node runs nothing that could hold a number or report its use, and `--ranks-per-host 1` avoids it |
| A command with no library sees other inode numbers | Not impossible. The keeper could treat a caller that has not mapped the library as it does a static one. A stop would catch every `env -i`, so it stays open |
| A command sees its rank's processor time go back | Not impossible, as its page says. Agreed that a stop would catch every `ps` |

### Trials

A rank ran each at home, in a cloud and on a second node at home, once before the fixes and once after.

| Trial | Outcome |
|---|---|
| A static Go program walks a tree with hard, soft and dangling links, compares `stat` with `fstat` and with a dynamic command, makes temporary files and writes an archive | Equal everywhere, but that `/dev/stdin` was another file than descriptor 0 in the cloud. Mended |
| `read` of 8 bytes, against the bare instruction, in the dev profile | 40 ns more at home and 50 after a move, of about 200. The C library's own share is in that |
| A thread is cancelled in `read`; a pipe carries a line like that of `stat` | Right |
| `/proc/self/stat` by `read`, `fread`, Fortran and Python | Right. An unbuffered stream reads it in pieces, and gets the kernel's times |
| `freopen` of a stream on that file, after a move | It killed the process. Mended |
| `IPC_STAT` for a segment's size, first after a move | By its own test, it stopped the job. [Mended](what-a-copy-would-lose.md#system-v), with [a remainder](bugs/a-system-v-objects-last-use-can-be-causeways-own.md) |

## Copies, spares, nameless files and staged inputs

All nine scripts show their bugs on 6ecf0dcb (one run each).

### Changed tests

| Test | Judgement |
|---|---|
| `a-kept-job-that-is-restored-from-a-backup-can-never-resume` | It contradicts the remedy, which keeps the refusal. Its successor adds that no file changes, and that the advice leads to the right result |
| `a_kept_job_is_not_resumed_into_what_another_process_has_written` | Only `touch` has changed sides, as the remedy says. It has three more cases, and tries `--feed` |
| The scripts of a restored input and of an archived small file | Stricter: a stop is no longer enough, and `--feed` must give the right result |
| `a-move-hides-that-a-replays-half-written-file-was-compressed` | The same checks, and a second case from a cloud |
| `a-safe-snapshot-needs-an-open-input-on-the-node-that-it-is-to-outlive` | Too weak: a warning passed, while `snapshot` and `status` said "safe". It now checks those, a drain and `suspend` |

### What was left

| Matter | Judgement |
|---|---|
| A job that a fault has kept, of which only a copy is left | Agreed. It is refused and no file changes. To go by names could cut another file |
| Spares outside the job's directories | Not agreed: it was [a silent wrong answer](bugs/a-rollback-freezes-a-view-of-an-outside-file-that-was-renamed-in-the-snapshot.md), and is fixed |
| A warning for a staged input | Not agreed. [A drain could also free a node that was needed](bugs/a-drain-frees-the-node-whose-staged-input-homes-copy-needs.md). Both are fixed |

### An ordinary day

| Tried with no option | Result |
|---|---|
| netCDF-4, classic netCDF, MPI-IO and a file of fixed size, open through seven resumes: at home, from a cloud, after losses and after a lost console | None was refused, in two runs. The first three also had output that was mapped in each step |
| Restarts and logs that are renamed in each step of about 20 ms, with the writer or the reader in a cloud | 60 of 60 snapshots were taken |
| Deleted scratch files, through snapshots and moves in a replay | No stop, at home or from a cloud |
| Small and large inputs behind links and in `/usr`, open or mapped in a cloud | Every snapshot was safe |

A rollback after a write through a mapping is refused, and names `--feed`. That rule is older than these remedies.

## Starts, outsiders' signals and mappings on NFS

### Changed tests

| Test | Judgement |
|---|---|
| `a-home-ranks-mapping-parts-from-a-cloud-ranks-file` | The same checks. `--ranks-per-host 1` avoids only the tie, and the job is spread as before. Its first case, one host, is now the stop in the next script |
| `a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write` | Stricter. It took any failure, and now wants the right file, or the untouched one with status 75 and the cause. It adds the tie |

### Bugs with no fix

| Bug | Judgement |
|---|---|
| An outside writer on another client | Agreed. A reader needs the copy and a writer the file, and no call says which another client has. A refusal would end each job that appends to a log on NFS |
| An HDF5 lock on Lustre | Agreed. The only way round a refusal is to have no lock. That Lustre needs nothing is still only read |
| A signal that a `signalfd` or a static command takes | Shown, and listed as open. No attempt was built |
| A signal that Slurm has just sent | Shown, and listed as open. This one [can be fixed](bugs/a-rollback-drops-a-signal-that-slurm-has-just-sent.md) |

### Trials

Each ran once or twice. In the first four a node loses its processes, and its agent starts on an old disk.

| Trial | Outcome |
|---|---|
| `/dev/shm` is cleared before the job or after the loss, loses only its files, is full, or is mounted anew | The job starts, and the lost rank does not begin again |
| The record is put back from a copy | The same |
| It is put back from a hard link | The rank began twice. Mended |
| `/dev/shm` becomes read-only under a running agent | No rank starts, and the job says why. The old record could not be voided, so this was left |
| Agents restart twice running, with no bookmark or record, between moves | Right. No keeper gets a tag before it has given its own |
| Two agents, two users, or an upgrade | By reading: a record is one user's and one state directory's, it is locked, and a life that it does not list is not inherited from |
| A machine is set back with its memory | Not tried. By reading a rank can start twice, and the manual now says so |
| Records that are left | By reading, one page for each state directory, until that user's next agent starts an hour or more later |
| Timers, `SIGCHLD`, `SIGPIPE`, `gprof`, `timeout`, a child's signal, and ranks that use `kill`, `sigqueue` and `sigwait` on each other | Two rollbacks, at home and from a cloud, with no outsider named |
| An outsider signals a wrapper script that has a trap | The rollback is refused, and the job kept |
| An agent's `--state` is on NFS | [It tied hosts](bugs/an-agents-state-on-nfs-ties-its-hosts.md) on a served node. Mended |
| SQLite's write-ahead log on NFS | Right on a whole host, which cannot move while it is open. A parted host's job is stopped and kept, even if each rank has its own database. A plain `resume` was stopped again, and one with `--hosts` was right, so the message now names that |
| The model check, in a debug build on a loaded machine | A leave with two faults passes, in 2,957,888 states, as do two moves, and a join and a leave, with one. A move and a snapshot with two faults had not ended after 5 minutes. The other ignored checks were not run |

## Elastic jobs

A tester (a model) that wrote none of [these replacements](replaced-tests.md#elastic-jobs-that-no-longer-succeed) read each against its commit. Its own changes, in the last column, have had no second reading.

| Test | Verdict | Changed since |
|---|---|---|
| `survivors.c`, `deaths.c`, `stranded.c` | Accepted. A barrier may give class 113 and no other. They do not count those errors, but `losses::` and `bereaved.c` do | The first two forgave class 113 from `MPI_Finalize`, which now fails the job. They claim their errors first, and it must succeed |
| `lists.py`, `halos.c`, `swap.c` | Accepted. They only tolerate or claim late errors | |
| `a-late-error-costs-a-call-its-result` | Accepted: only a wait for a send, which has no result, may give the error | |
| The independent judge | Stricter: no job with a killed leaver may succeed | Its client does not record the class 113 that tells of a death as a message's |
| `phases::leave::`, `promises::` | Stricter, for the same reason | A leaver that is killed before its dismissal gives status 1, and not 137 |
| `respawn.c`, `handlers.c` | Accepted. Their subjects are a reboot and a shutdown. But `handlers.c` then showed the wrong answer itself: it lost a rank, was never told, and gave 0 | It calls a barrier before `MPI_Finalize`. `losses::` demands the failure without one |
| 30 scripts, the witness and the independent check, with `--leave-unclosed` | Accepted. Their leavers hold files or pools open on purpose, and their checks are the same. So the independent check never tries the default, and `losses::` does | |
| The scripts of `imap`, SQLite and the joiner in mid-step | Accepted: they demand the refusal, and the last also the right sums with a count | |
| `a_set_up_barrier_in_the_same_macro_as_the_loop_admits_nobody` | **Weaker.** Plain `--elastic` refuses every join, so it no longer tried its subject. With `CAUSEWAY_ONE_BARRIER=1` the joiner was admitted at the wrong barrier | That is refused, and the test tries it. The unit test of copies asks `stands_for` the same questions |
| The other refusals in `sites::` | Accepted. A program whose barriers only its user can tell apart is refused without a count | |

The changes left one wrong answer as a known issue: a program with a handler could miss a death. It had a fix, [class 113 from the barrier](late-errors-and-steps.md#a-death-that-nobody-hears-of).

## Own disks, signals, two deaths, and more changed tests

A tester (a model) that wrote none of these tried them on labs.

| Tried | Result |
|---|---|
| Two ranks die in one step, and a receive from one fails | [A share was missing, with status 0](bugs/an-error-for-one-death-hides-a-second-in-the-same-step.md). Mended. That fix has had no second reading |
| Parted ranks run `mkdir -p` on one directory of their own disks | Right if it is there already. If it is new, [the job is lost](bugs/parted-ranks-that-make-one-directory-on-their-own-disks-lose-their-job.md). Open |
| A write on an own disk at seven moments around a neighbour's move, or around a restart of either agent | The move was refused or the reader stopped, 11 of 11 times. The job was kept in only 2 of the 9 stops. In the others, as far as their output was read, no snapshot had followed the write |
| On Slurm, `SIGUSR1` to the steps or to the whole job, and then the warning or `scontrol requeue` | All four resume with no option. After a requeue the replay gets the signal |
| A job that 6ecf0dcb suspended or shelved after a signal | It resumes, takes later signals, and outlives a node |
| `ldconfig`, `ldd`, the loader as a command, and `find_library`, and then a lost node | It rolls back with no option |
| The second search for a mapped file's name | Read, and its script passes. Nothing new was tried |

| Changed test | Verdict |
|---|---|
| `homes-copy-is-never-tried-on-a-ranks-own-node` | Accepted. It demands the refusal's words, and its faults and verdict are the same |
| The simulator's check of nodes that a rollback gives up | Accepted: stricter than before. Ranks of a spawn that is taken back need no spare, so the correction for seed 2673 is right. Such a node still needs the other conditions and the 0.65 s |
| The pace test's 220 reads, now 1,200 | Accepted. Each is exactly the free reads and 200 rests |
| `status` and `stamps` | Accepted. `stamps` checks more fields with no option, but with snapshots off, and `status` demands right answers in place of a refusal. What a snapshot changes is [an open bug](bugs/a-system-v-objects-last-use-can-be-causeways-own.md) |
| `a_slow_link_carries_only_the_compressed_bytes` | Accepted. 109 and 32 s are 100 and 30 times the measured 1.09, rounded down, and the test is still exact |
| `backlog.rs`, with no overdrafts | Accepted. Its bounds are the same, and its tests also pass with overdrafts |
| `scatter.rs` | **Weaker.** A new test holds which payloads `Route::long` marks, and fails without the mark. That the endpoint does not defer a marked frame has no test. The limit is now 64 KiB of payload, and was 32,000 bytes of frame |
| The shrinking MTU | Accepted. The first case keeps its MTU of 1,500, and one of 9,000 is added. Single packets make the rule drop what a wire would |

## MITgcm under Slurm, after the fixes

The coupled case (`verification/cpl_aim+ocn`, a coupler and three ranks each of ocean and atmosphere, 240 hours) was submitted as `sbatch slurm.sbatch -n 1 ./cpl :: -n 3 ./ocn :: -n 3 ./atm`, with no other option but a name.
Its ocean moved to one cloud and its atmosphere to another, over the reference link. One node drained itself and was switched off, and another was killed. The job was suspended, and resumed in a new allocation.

It ran twice on development builds, the second time at 0034a7d0. Each time 4,640 of its 4,647 files equalled stock MPICH's. The other seven are logs, and the monitor's lines in both models' logs were equal.

## Two deaths and a closed socket

A tester (a model) that wrote none of the three fixes tried them. Its own changes have had no second reading.

| Tried | Result |
|---|---|
| A program that hands its state over has an unrelated error in the step of a death | `causeway_pending` [dropped the rank with no word](bugs/causeway-pending-drops-a-dead-rank-and-its-state-with-no-word.md), and the job gave 0. Mended, also for one that has heard of one death of two |
| Two ranks die, and a collective call fails on a communicator that has only one | [A share was missing, with status 0](bugs/an-error-for-one-death-hides-a-second-in-the-same-step.md). Mended |
| A time-out, or an error for a leaver, in the step of a death | By reading it stood for every death. It now stands for none, and nor does an error on a file or a window. The barrier then reports class 113 |
| A node whose stream reaches a relay only through its sibling | By reading, its stream was ended once for nothing, and its later death took 4 s to show there |

The relay no longer compares its neighbours from tick to tick. The mesh reports a closed socket, and a relay passes that to its siblings, since no event of their own would tell them. One that still has a socket to the node
passes over it. A stream that is not yet accepted is ended with the rest.

A second tester (a model) then tried these changes.

| Tried | Result |
|---|---|
| One rank dies, and a survivor handles the error of a fence, a lock and get, or a file's collective open, write or close | The next barrier failed all the same, in all five. Such an error now tells of the one death that it names. It does not stand for the window's whole group, since a get names one rank |
| The same with two deaths | The barrier failed, rightly |
| A time-out | Only read. It accounts for nobody, so the barrier reports the death |
| For 25 s one node's socket to one of two relays is reset whenever it is found, every 50 ms | 42 of 42 snapshots and as many short jobs on that node succeeded, with no rollback (one run) |

### What stays open

These are the silent bugs of files that are still listed. No bug of this kind loses a job.

| Bug | On its page | Judgement |
|---|---|---|
| A copy that is made during a replay | A stop by the time of access, built and measured | No stop is possible. Hidden names are, and are not built. A second reader (a model) agrees: `tail` and `tar` leave the same trace, or none |
| A later time of a large directory | The limit was taken out, and timed | Agreed that no refusal is possible. A fix is only too costly: 100 ms for each rank in each interval, or a new way of undoing |
| A removed directory's inode | Two ways of parking it, with plain calls | Agreed. Each breaks a run with no fault, and a refusal would catch every job that removes a scratch directory |
| A directory's new time, seen too soon | Four callers, traced | Agreed. They make the same call |
| A sorting that keeps its time | A stop by the time of change, built | Agreed. It stopped a job that renames its own log |
| The marker | An argument, and no attempt | Agreed. Only something new proves that two hosts have one directory, and `inotify` sees whatever is new |
| An outside writer on another client | Both other answers, built | Agreed |
