# A cloud rank replaces the link that leads to the cluster file, and `stop` runs its command as the operator

- Status: fixed
- Test: `tests/bugs/security/clouds/cloud-replaces-a-linked-cluster-file`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, and a cluster file that is reached through a link in the job's directory)
- Promise: S13, S9
- Shows: the operator uses site/cluster.toml, as the old manual's `deployment.md` does, and `site` is a link. A cloud rank removes the link and makes a directory there, with a cluster file of its own and a link to the real credentials. Expected: refused, as it is when `site` is a directory. Got: the job exits with 0, and the operator's next `stop` runs the rank's `/bin/sh -c ...` on the login host.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/mod.rs:171 keeps only the canonical paths of the secrets, so `Scope::shelters` (files/src/home/tree.rs:44) guards no link on the way to them (read).
- The tester's idea for a fix: shelter each place that the path passes as it was given, links included, and have commands refuse a cluster file or credentials behind a marked link. A start or stop program that is named through a link in the job's directory has the same gap once the job has ended.
- Found by: the guards tester (a model)

## The fix

The cause was as read. Every link on the way to the cluster file, the credentials and the start and stop commands is sheltered, as their directories are. [The decisions](../links-and-keys.md).
