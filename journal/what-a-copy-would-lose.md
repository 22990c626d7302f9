# State that a copy lost without a word

## The problem

The manual named several things that a move changed silently, and a branch that was set aside had mended them on an older tree. Each was tried again on the released build, by a small program that sets
the state up and checks it after each move (`tests/hosts/programs/process.c`). A documented difference is still a wrong answer, so each had to become right, a refusal or a stop.

| State | The release | Now |
|---|---|---|
| A wrapper's seccomp filter, also through `env -i` | Moved, and lost it | Refused |
| A helper that began under a filter | The same | Refused |
| A thread's own `rseq` area | The same | Refused |
| A parent-death signal in a child of a second thread | Moved, and the child then outlived that thread | Refused while it lasts |
| A relative's CPU clock | Went back | Goes on |
| Ten `prctl` settings, in a rank, its child and its grandchild | Kept | Kept |
| The loader's lock, with `CAUSEWAY_NEW_IDS=allow` | Never released | The stop waits for a better moment |
| A System V object's maker, and its times of change and operation | Those of the move | Kept |
| A segment's last user and its times of attachment | Those of the move | Kept |
| A semaphore's last user | That of the move | Asking refuses the move, or stops the job |
| The id of a script's object | `EINVAL` | Stops the job |
| A keyed object that a moved rank's command makes | Gone after the next move, by the code | Stops the job |
| A signal whose sender's pid a command of the receiver has | Came as `SI_QUEUE` | Waits up to 5 s, and then stops the job |

## Whose filter it is

No call reads a filter without `CAP_SYS_ADMIN`, so none can be carried. The library counted those that it found at its loading as the launcher's. But an agent in a container or under a site's policy has filters too.
Those are the node's, the target has its own, and they must hold no rank.

| Way | Verdict |
|---|---|
| The agent compares `Seccomp_filters` with the keeper's, as it does capabilities | It would have to know whether the keeper's own filter is in yet, for each process |
| **The keeper puts the count that it hands on into the environment** (built) | `env -i` dropped it, as it did all of the library's settings but three. So a wrapper's `exec` now passes them all on |

Only the rank compares itself with that count, since a later command inherits a keeper's filter that came after it. A relative is compared with the rank.

**A wrong guess** was that the counts alone would tell. A helper's move was refused, and its snapshot was not: the keeper takes any process with one filter more than its own for watched, so that helper
had as many as the rank, and its writes would not have been undone. Each process of a stopped tree now asks whether a keeper hears it, and its count leaves that filter out.

## Restartable sequences

Registering an impossible address tells whether a thread has an area: `EINVAL` with one, and `EFAULT` without. The old branch asked only where glibc had registered none, and so missed a program that
puts its own in the place of glibc's. The kernel marks an area that it has given up, so the library now reads that mark. Carrying the area was not tried: only a tracer can ask for its address and signature.

## The loader's locks

They are recursive, so they hold a thread's id. `pthread_create` was already kept out of a stop, but `dlopen`, `dl_iterate_phdr` and exceptions take them too. Their places differ between versions of glibc, so the library
searches `_rtld_global` for the shape of a held recursive mutex. The stop is tried up to 20 times, and then the move is refused.

## System V

No call sets an object's maker or times. `IPC_STAT` shows the old value for as long as the kernel has one that Causeway left. Times count in seconds, so a carrier that has rebuilt an object waits for the next,
or an operation of the program's could hide behind the move's.

A segment's last user and its times of attachment are harder. Each copy attaches, a carrier lets a removed segment go only after the verdict, and the carrier attaches at the stop, before its neighbours may have looked.

| Way | Verdict |
|---|---|
| `IPC_STAT` holds a rank for life | conda-forge's ESMF could no longer burst: UCX asks for the size of a trial segment as it loads |
| It holds a rank while the segment lasts, and the first call after a move stops the job, unless an option says otherwise | Built, and taken out. It caught every program that wants a size or a count of attachments, two of our tests among them. One that first asked at its end lost its whole run |
| Each copy notes the kernel's values after the verdict | A quicker neighbour's program may have attached by then |
| The carrier hands its values on, and all that is older than the verdict counts as the move's | Built, and replaced. They go in the file by which it already says that the object is there. A copy takes the second of its verdict plus 250 ms for the move's last, and waits out that of its verdict plus 500 ms. That is exact while a host's copies hear their verdicts within 250 ms, and costs 0.5 to 1.5 s, only for a rank that has an object |
| A table in a segment or a semaphore set of its own | It would take ids that objects need back, show in `ipcs`, and stay behind at home |
| **A history for each object, which the node's keepers share** (built) | The library reports each making, `shmat`, `shmdt` and `IPC_STAT`, at the cost of a call to the keeper. A carrier borrows the object until it has let it go, so no clock need guess whose an attachment is. A rank that first comes to an object after a move gets the same answer, and a neighbour's pid is the one that it reported |

**A wrong guess** was that the handed-on values would hide a burst. A job's first move to a cloud brings a snapshot, whose attachment was then faithfully kept. A second was that hiding it would pause each snapshot for a second: with reports it needs no pause.
The keepers also [name a moved neighbour's child](bugs/a-segments-last-user-is-0-after-a-moved-neighbours-fork.md).

A tester (a model) had three ranks call `IPC_STAT` in a loop, on a segment and a semaphore set, through seven snapshots, three moves, two moves whose target was killed, and a rollback.
Times and pids held, but [the count of attachments](bugs/a-segments-count-of-attachments-has-a-snapshots.md) did not. With that fixed, the same run saw nothing wrong.
The one test that the history changed now runs with snapshots, and so is stricter.

`GETPID` does name its field, so it holds a rank unless `CAUSEWAY_NEW_IDS=allow` is set, and the first such call after a move stops the job.

## Signals

A neighbour's signal is sent by a stand-in with the sender's pid. A new copy's pids began at a random place, and now begin at least a quarter of the range from the rank's own, near which its neighbours' lie.

## Left as they are

- System V calls by `syscall` or from static programs.
- From the old branch, a `write` from a driver's memory to a served file, which fails with `EFAULT`, and a race between two stops of a relative, which refuses the second. Both are loud.
