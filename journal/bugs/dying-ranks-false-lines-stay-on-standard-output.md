# In a rollback, surviving cloud ranks lose their files before they are killed, and what they then print stands

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/dying-ranks-false-lines-stay-on-standard-output`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1 (the output of an undisturbed run), R9 (nothing of an abandoned timeline arrives), R15
- Shows: cloud ranks read a file in `$TMPDIR` that holds 42, and print the value at each step. A node at home reboots. Expected: every line on standard output says 42. Got: ranks on the healthy cloud nodes find the file missing for an instant and print `value -1`. Those lines stay on standard output, the true ones go to standard error as "different", and the status is 0.
- Repeats: 5 of 5 runs; the control (no reboot) is right in 3 of 3. A seeded run also had one line dropped and the next printed twice, after `shrink --abandon`.
- The tester's cause: crates/daemons/agent/src/job.rs:184-185 (read). `disown` only queues Kill for the keepers, and then `stop_mount` (job/mount.rs:194) removes the view's directory at once, which takes the mounts from under ranks that still run. The fence is gone too, so job/terminal.rs passes their output on unchecked, after it has emptied the chunks before (:84). The console hears the old timeline until the Undoing step (run/protection.rs `undo`), and keeps a line's first version.
- The tester's idea for a fix: forward no output of a timeline once it is abandoned, and stop the mount only after its ranks have ended. Let the console fence at the RollBack entry.
- Found by: the rollback tester (a model)

## The fix

The cause was as read: the agent removed the view while the ranks of the abandoned timeline still ran, and went on carrying their output. It now carries nothing of a timeline once that is abandoned, and removes the view only after the processes have ended. The mount's calls still fail at once, since a rank that waits in one cannot die.

Dropping output cannot hide a call that rules the rollback out: such a call waits until the console has confirmed its notice, so it never runs. Fencing at the console alone would not have done, since the console may learn of the rollback after the agent. It costs nothing.
