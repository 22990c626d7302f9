# `resume JOB` runs a colleague's directory of that name as the user

- Status: fixed
- Test: `tests/bugs/security/users/resume-by-name-runs-a-colleagues-directory-as-the-user`
- Rank: 1 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other local users cannot reach state, sockets or `.causeway-job-*`, take their names first, or drain a node.
- Shows: a colleague's link `j` in a sticky project directory wins over the user's kept job `j`. Their program runs as the user and copies a file of mode 600. Status 0
- Cause: crates/daemons/console/src/kept/shelved.rs:32 and handover.rs:77 try the name as a path first. directory.rs:176 checks no owner
- The tester's remedy: check the owner and mode of a kept directory and its journal, by descriptor, before reading either
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a link, a directory and its `job.json` must be the user's own. See [trusting directories](../trusting-directories.md)
