# Differences in a process that the manual only documented

The Limits of the pages on moves, hosts and cores each named something that changed with no word. A documented difference is still a wrong answer, so each had to become right or a refusal.

## Capabilities

A new copy had its restorer's: all of them under root, and a full bounding set in any new user namespace. A refusal was no choice, since every container runtime drops some.
Each thread now notes its five sets as it parks, which takes about 43 short calls, and narrows its own in the new copy. It cannot get back what a node's agent lacks.

## Landlock

No call reads a thread's rules, and `/proc` does not say that it has any. So the move is refused, and the question was how to notice.

| Way | Finding |
|---|---|
| Stand in for `syscall`, since glibc has no function for it | Sees any thread of the program, but no wrapper that confines itself before `exec` |
| Try to read the keeper's `/proc`, which Landlock forbids | So does a container's user namespace |
| Have a child stack rulesets until `E2BIG` | Gives the depth of the thread that forks it. A child for each thread at each snapshot would use up pids |

The first and third are both used, the third once in a process's life. It is compared with the keeper's depth, since an agent may itself run under Landlock, and those rules are the node's.
A thread that confines itself with a `syscall` instruction of its own, after `MPI_Init`, is not noticed.

A wrapper's seccomp filter had the same gap: the library took all that it found at its loading for the launcher's. The keeper now says how many those are.

## A segment's status

`IPC_STAT` names a segment's maker and last user. Moved neighbours are in separate pid namespaces, so the kernel shows 0 for them, and any `fork` or exit changes the last user.
Correcting that would need state that the host's ranks share, and still miss the exits. Nor can the library tell which fields a program reads, and most want only the size.
So the call now holds its rank, as `GETPID` does, and `CAUSEWAY_NEW_IDS=allow` says that the program ignores pids. The first such call after a move stops the job.

The first version held a rank for life, on the guess that few programs make the call. Every test passed, and conda-forge's ESMF could no longer burst: UCX asks for the size of a trial segment
as it loads. A rank's own segment now holds it only while it lasts, and one that it has made since its move is no reason to stop, since its status is exact.

## Restartable sequences

Teams that run in turn looked for two libraries' symbols and for a replaced `mallinfo`, which was a guess. The kernel itself demands a signature before each abort handler, so the
library now searches the loaded code for that, once, and only when a team is about to take turns. `dlopen` pauses the turns until the new code has been read. A false find costs only speed.

A thread that has registered an area by itself, because glibc has not, would have lost it in a move. Registering an impossible address tells: `EINVAL` with an area, and `EFAULT` without. That refuses the move.

## Left as they are

- A node's addresses, boot id and machine id, and a moved neighbour's absence from `/proc`. A moved rank needs the true addresses, and the C library reads `/proc` past the library.
- System V calls by raw system call or from static programs. Only a seccomp filter from the start would see them.
- The times of an object that a rank first asks about after a snapshot or a move, and after a snapshot at home its last user. They say truly that a copy has touched it.
