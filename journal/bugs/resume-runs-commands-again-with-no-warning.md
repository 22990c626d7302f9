# `resume` runs a rank's commands again, without the warning that a rollback gives

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-runs-commands-again-with-no-warning`
- Rank: 2 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: SILENT: `--may-repeat`, name services and the system log may get repeats, or miss what came; commands run again, with a warning.
- Shows: A command, such as a submission of the next job, runs twice. Status 0, and nothing says so. A rollback names it.
- Cause: console/src/transcript.rs:169 saves only irreversible effects and contacts, so protection.rs:473 finds no commands in a resumed job.
- The tester's remedy: Save all of the transcript's state with the kept job, and have `resume` begin from it.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: commands are in the record, and stay there when the job is kept. See [the console's record](../the-consoles-record.md)
