# `attach` gives a colleague's output and status 0 for the user's failed job

- Status: fixed
- Test: `tests/bugs/security/users/attach-shows-a-colleagues-output-and-status-as-the-users`
- Rank: 2 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: false success
- Trigger: unusual
- Promise: `attach` prints all output and exits with the job's status, any number of times, also after the end; 1 if it cannot show it.
- Shows: once the registrars have forgotten the job, `attach j` prints a colleague's later `j` from another cluster, and exits with 0. The user's failed with 7
- Cause: crates/daemons/console/src/spool.rs:34 takes the newest readable spool of that name, whoever owns it. `Handover::find` does check
- The tester's remedy: one function that finds hidden directories, and accepts only the user's own
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: only the user's own spools are looked at. See [trusting directories](../trusting-directories.md)
