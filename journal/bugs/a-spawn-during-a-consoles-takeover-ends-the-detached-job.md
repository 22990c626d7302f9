# A spawn in the seconds after a detached job's console is lost fails, and ends the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-spawn-during-a-consoles-takeover-ends-the-detached-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault
- Promise: O7 (a standby replaces the console), and the old manual's `promises.md` 7 (its loss costs nothing but time); R1
- Shows: a detached job at home, with a safe snapshot and no mounted files. The console's node, which has no rank, reboots. Half a second later the program calls `MPI_Comm_spawn`. Expected: the spawn waits for the standby, and the job ends with 0. Got: at the takeover it fails with "the job's `run` command does not answer: ... has no such service", and the job ends with 42. There is no rollback. A random fault run of a job that spawns regularly met it first.
- Repeats: 5 of 5 at 0.5 s, and also at 0 and 1.5 s (not at 2.5 s); the control (no fault) is right 3 of 3.
- The tester's cause: read. The children's agents wait for the dead console, and ask the new one as soon as the log names it (crates/daemons/agent/src/job/terminal.rs:42-50). But a standby listens only after it has won and has built its files and context (crates/tools/cli/src/run/mod.rs:210, console.rs:70-75), and until then its mesh refuses the stream (crates/net/mesh/src/stream/table.rs:165-167). `with_console` takes that refusal as final, so the child "could not start" (job/launch.rs:35-37, 66-67) and the spawn is aborted.
- The tester's idea for a fix: have a standby listen before it claims the job, or let `with_console` try again while the console refuses or resets. Every user of `with_console` has the same gap, so joins, moves and restores that meet a takeover should fail likewise.
- Found by: the history tester (a model)

## The fix

- Cause: a standby listens only some time after the log names it, and the agent took its refusal as final.
- Fix: `with_console` repeats a call that is refused, for all its users. That also covers a full backlog. A console that never serves is replaced, or ends the job.
