# A suspended job whose directory is restored whole at the same path can never resume

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-suspended-job-that-is-restored-from-a-backup-can-never-resume`
- Rank: 3 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options.
- Shows: after a copy and its return, as from tape or a migrated disk, each node "does not see its working directory", which is there. `resume` says that it can be tried again, and no option helps.
- The tester's cause: images know the directory by inode number (read), as in `kept/a-reboot-makes-a-suspended-job-unresumable`.
- The tester's remedy: know a kept job's files by path and content.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: if the store itself is a copy, equal copies stand for the open files and directories. See [planned rollbacks](../planned-rollbacks.md).
