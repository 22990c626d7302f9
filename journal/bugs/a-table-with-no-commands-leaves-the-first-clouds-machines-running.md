# A table with no commands leaves the first cloud's machines running

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-table-with-no-commands-leaves-the-first-clouds-machines-running`
- Rank: 3 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: A supplier does not take over if its cluster file has no commands for a domain in which the one that runs has machines (the old manual's `offers.md`).
- Shows: One operator grows a job into east. Another, whose table for east has its names but no commands, grows it into west. East's machine runs on after the job's end, and nothing says so.
- Cause: `Fleets::cover`, in `crates/control/fleet/src/supplier.rs`, asks only whether the domain has a table. The new supplier takes over, and strikes east's machine off. A table with other `names` passes too, and its supplier never sees the machine (read).
- Repeats: also with a build from before e7137394. The control is right.

## The fix

The tester's cause held. A supplier now takes over from one that runs only if it has a stop command and a name for each of the offer's machines.

## Open again

The script failed in a full run at `14cfe2a7`, with the same message. It then failed five times of five: three with that code, and two with `ed0d58b5`, whose product had passed it in two full runs.
So no later change caused it, and the fix above is incomplete or depends on timing.

The second supplier did not take over, but it still judged east's machine by its own table. At the job's end both saw it idle, and the one with no `stop` command struck it off at once. Whichever polled first won.
A supplier now leaves alone a pool for which it has no command, and only the one in charge strikes off a machine that it cannot stop, with a note that names it. `status` also names the machines of an ended offer that has no supplier.
