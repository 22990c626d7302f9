# A moved rank's numbers

## The problem

Each moved rank has a pid namespace of its own, and had an IPC namespace only if it had used System V objects. Testers (models) found eight ways to notice: by its parent, its session, a neighbour's pid or thread id, and keys.

## One pid namespace for a host

That was the plan, and it was dropped on reading. Ranks that arrive at different times can still make a shared window, so it would not have ended the clashes. Its first process would have to outlive every keeper. And the library in
stored images expects that process to be its own.

## Pids

The keeper asked whether a *member* lives, which stays true while its wrapper or its warden does. It now asks for the process, in the namespace of that member's copy.

| For the parent and the session | Verdict |
|---|---|
| Answer `getppid` and `getsid` in the library | A watchdog's `kill(getppid(), 0)` would then fail, where by chance it had worked |
| **A waiting process with the first keeper's pid, which leads the session** (built) | One more process for each moved rank |

The pid travels in a field that was zero, so an older image gets no such parent. The warden no longer forks the rank, and learns its outer pid as the owner of a pipe (`F_GETOWN`).
The target's `kernel.pid_max` must now allow the keeper's pid too. That is higher than the rank's only if the counter wrapped between the two.

## Thread ids

| Option | Verdict |
|---|---|
| A range or a remainder for each rank | Only root can set the counter, so a thread would cost up to 128 tries. Threads from before the move obey no rule |
| The keeper looks into the neighbours' `/proc` | Without root it is in another user namespace, and may not |
| **The agent looks, and a thread whose id is taken ends before its routine runs** (built) | Each new thread waits for its agent, also while that restarts. So only a moved rank that has shared memory asks |

With its agent down for 4 s, such a rank's `pthread_create` took 4.15 s, and none of 400 failed.

A forked child, a thread that the C library starts for itself, and threads that began while their ranks were on different nodes are not checked. Two of those have the same id once in `kernel.pid_max` pairs.

## Keys

Only a host's only rank may begin to use keys after a move, so only it now always gets an IPC namespace, which ends with its copy. Giving one to every rank would have put all keepers without root into user namespaces for nothing.

A key that is unused there may be a job script's on the first node. The keeper asks that node, once for each new key, and stops the job if so. Before, it looked unused to a tied host. An earlier fix salted the key instead,
which would have left objects behind in a rollback.

A POSIX queue that a lone rank had closed was lost in a move without a word, and the new namespace would have lost it in a rollback too. It now refuses both while it exists.
One that an abandoned timeline made on the first node stays there, under the host's own suffix.
