# Once the registrars forget a resumed job, `attach` gives its first part and says that it is suspended

- Status: fixed
- Test: `tests/bugs/recovery/kept/attach-shows-only-the-first-part-of-a-resumed-job`
- Rank: 2 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: `attach` prints all output and exits with the job's status, any number of times, also after the end; 1 if it cannot show it.
- Shows: For a job that has succeeded: status 75, no result, and advice to resume a directory that has gone.
- Cause: A resumed job's spool lies inside the first one (console/src/detach.rs:46). spool.rs:33 looks only at the top level.
- The tester's remedy: Give a job one spool that each resumption continues, so that `attach` shows all of it.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `attach` finds a resumed job's spool, which links to the one before, and prints them all. See [the console's record](../the-consoles-record.md)
