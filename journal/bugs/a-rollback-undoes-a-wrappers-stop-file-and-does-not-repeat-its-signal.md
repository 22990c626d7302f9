# A rollback undoes a wrapper's stop file, and does not repeat its signal for ten minutes

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-undoes-a-wrappers-stop-file-and-does-not-repeat-its-signal`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Promise: A job that loses a node ends as an undisturbed run does. A rollback repeats the signals since its snapshot.
- Shows: A wrapper turns `SIGUSR1` into a stop file, and its program ignores the signal. A node is lost while the program saves. The rollback removes the file, and 35 s later the job still runs without it. The ten minutes are read.
- Cause: `pass_signals` in crates/daemons/agent/src/job/processes/signals.rs holds a repeated signal until the rank's own process catches it.
  The fix of [its twin](a-rollback-keeps-a-signal-from-a-wrappers-trap.md) lets only new signals pass. Nothing asks whether a wrapper has a handler (read).
- Repeats: 2 of 2 at 816ad26d; the control is right. 953f10fe is right too, so this is a regression.
- Fix: A signal that the rank ignores and a wrapper catches is passed on at once. The rank may only be in its set-up, so it alone gets a repeat again if it sets a handler within 10 minutes.
- Left: an agent that restarts in between forgets that second part.
