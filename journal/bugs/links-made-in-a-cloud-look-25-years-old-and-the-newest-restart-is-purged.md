# Links made in a cloud are dated 2001, so a rotation by time removes the newest restart files

- Status: fixed
- Test: `tests/bugs/files/served/links-made-in-a-cloud-look-25-years-old-and-the-newest-restart-is-purged`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A moved job ends with the bits of an undisturbed run. The old manual's `paths.md` describes the mark, but a warning or a documented difference is not a fix.
- The tester's cause: `make_marked` in crates/state/files/src/home/links/foreign.rs sets the time of every link that a remote rank makes to 2001-09-09, also one that leads to a file beside it. Ranks, their commands and the user all see that time.
- The tester's idea for a fix: keep the true seconds and put the mark in the nanoseconds where the file system has them, or in the time of access. Or leave unmarked a link whose text is a plain relative name.
- Shows: a rank writes data.N, links restart.N to it, and keeps the two newest by `ls -t restart.*`. In a cloud each new link sorts as the oldest, so restarts 3 and 4 are deleted as soon as they are written, and the job goes on from restart 2, with status 0 and no warning. `find -mtime +7` matches those links as well, in the cloud and at home.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

- Cause: as read.
- Fix: a link keeps its time to the millisecond. The mark is in the digits below that, and in the time of access. Links that 0.4 marked are still known. A rank can set the time of such a link, which was silently ignored. [The decisions](../links-and-keys.md#a-mark-that-changes-no-order).
- Cost: `tar` kept the old mark and drops this one. Links that lead to private paths have a mark in their text for that.
- Not tried on Lustre. Other tests: those in `links/marks.rs`.
