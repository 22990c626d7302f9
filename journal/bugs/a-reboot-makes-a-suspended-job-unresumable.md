# A job in a directory on its machine's own disk can never be resumed after that machine's reboot

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-reboot-makes-a-suspended-job-unresumable`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Shelved images last 72 hours, through any restart, and `resume JOB` gathers them. A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options.
- Shows: "the target does not see its working directory", on the same machine and the same untouched directory. The script stands in for the reboot with a new boot id.
- The tester's cause: A local disk is known by boot id and device (watch/src/disk.rs:22), which images record and mover/src/manifest.rs:77 compares.
- The tester's remedy: Know a disk by what lasts, such as machine id and file system id, or by a token in the job's journal.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the store lists the boots of the machine that has it, and a restored rank takes their disks for one. See [planned rollbacks](../planned-rollbacks.md).
