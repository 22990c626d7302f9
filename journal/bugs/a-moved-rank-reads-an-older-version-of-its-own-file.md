# On NFS, a moved rank reads an older version of its own file, and misses one that it has made

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-moved-rank-reads-an-older-version-of-its-own-file`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run.
- Shows: it writes, closes and renames a restart pointer, moves to another home node, and reads the last step's. Status 0.
- The tester's cause: the target's client believes the names, and absences, that it looked up within the last minute. A move refreshes only the working directory (crates/library/checkpoint/src/directory.rs:49); crates/daemons/agent/src/job/setup.rs:210 returns unless there was a rollback.
- The tester's remedy: after any arrival, the keeper revalidates each directory and file at the rank's first use.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: the target's NFS client had older names and pages
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md). After any arrival, each file and directory is checked at its first use
