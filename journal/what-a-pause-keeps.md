# What a pause keeps

## The problem

A stop should look like a pause. Testers (models) showed that it changed timers' signals, kept a socket's time-out from ever coming, and lost a signal that came during a move.

## Timers

Only its receiver can read a pending signal, and only by taking it. The copy that was queued again belonged to no timer. So the kernel merged it with its like, counted no overruns in it, and kept it when the timer was set anew.

Now the thread sets the timer for its first missed expiry, which it works out from the overruns and the next one. The kernel then does all three. The timer fires at the next interrupt, so the thread
waits until `timer_gettime` shows that, and the queue keeps its order. A periodic timer's phase slips by the time between two readings, about a microsecond at each stop that finds its signal pending.

Two cases still get a plain copy: a periodic timer on processor time, which has no past in a new copy, and a signal that has outlasted its timer's setting, as it can before Linux 6.13.

## A socket's time-out

| Option | Verdict |
|---|---|
| End the call at the first stop after its deadline | With snapshots every 2.9 s, 3 s would become almost 9 |
| Shorten the socket's time-out, and set it back | Other threads and processes use the same socket |
| **Go on as a `poll` until the deadline, and then make the call** (built) | If another thread takes the data first, the call waits its whole time, or until the next stop |

The tracer reads the time-out through `pidfd_getfd`, and only for a call that has given `EINTR` itself. It first makes sure that the descriptor is a socket, since closing a file's copy would end the rank's record locks.

The test first ran all 16 of its waits after a `SIGSTOP` too, and failed. The kernel itself ends nine of them there.

## A timerfd that is due

The older test of event loops hung once in eight runs on a crowded machine. Between a timerfd's due time and its interrupt, `timerfd_gettime` gives zero, as for a stopped one, and the count has not risen. The new copy's timer
then never fired. A small program that reads as the stop did met that moment 26 times in 48,000.

Nothing else shows whether it runs, so the stop now pauses and reads again: up to 250 ms for a periodic timer, and 5 ms for any other that has no expiry to read. That is what a stopped timer adds to each stop.
An interrupt that is later still, as on a starved virtual processor, would still lose the timer. With 200 timers the test failed in 11 of 12 runs before, and in none of 24 after.
Its first version never read them, and passed: the kernel does not run an unread timerfd again.
