# A cut of 20 s kills the command that saves a spawned rank's result

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-cut-of-20-seconds-kills-a-spawned-ranks-last-command`
- Rank: 1 (model-labelled)
- Group: clocks
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it. Once any fault ends, the job goes on and can be resized. Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk.
- Shows: A cloud helper's last command needs 3 s. Its write waits in a cut, so it is killed: no result, and status 1.
- The tester's cause: keeper/src/process/commands.rs:68 counts wall time against the 20 s. Leavers, ranks after a SIGTERM and the ten-minute limit have the same clock (read).
- The tester's remedy: Stop such clocks while the agent cannot reach the console.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: the agent tells the keeper of a cut, which stops the commands' clock
- See also: [the design](../limits-that-count-no-cut.md)
