# `slurm.sbatch` runs a colleague's kept job as the user

- Status: fixed
- Test: `tests/bugs/security/users/a-colleagues-link-makes-sbatch-run-their-program-as-the-user`
- Rank: 1 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other local users cannot reach state, sockets or `.causeway-job-*`, take their names first, or drain a node.
- Shows: a colleague with no key leaves a link in a sticky project directory. Their program runs as the user and copies a file of mode 600. Slurm says COMPLETED
- The tester's cause: packaging/slurm.sbatch:102 trusts any `.causeway-job-*/slurm-ID`, and crates/daemons/console/src/kept/directory.rs:176 checks no owner. The journal's later check accepts any group-writable directory of the user's
- The tester's remedy: trust a link, kept directory or journal only if it is the user's and nobody else may write it
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script and `resume` trusted a link and a directory by their names
- Fix: there is no link any more, and [`causeway batch`](../outlasting-allocations.md) reads its record only from [the user's own directory](../trusting-directories.md)
