# shrink --abandon ends the job, instead of being refused, if the user has compressed an output file during the cut

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/abandon-ends-the-job-instead-of-being-refused-after-the-user-compresses-a-file`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `shrink --abandon` rolls back to home's copy, and is refused if there is none. A cut-off domain is waited for without limit.
- The tester's cause: the abandon is decided without asking the console whether the files can be taken back. The console knows, since it looks the journal over, but no new snapshot can follow during a cut (from the manual and the behaviour).
- The tester's idea for a fix: have the console check the journal before the decision, and refuse with the file's name. The user can then wait for the link, or put the file back.
- Shows: a cloud rank finishes `january`, the cloud is cut off, and the user runs `gzip january`. `shrink j east --abandon` is decided, and the job ends with 1: "january has been moved, removed or replaced". The whole run is lost, though its ranks were alive and the link then heals.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

`shrink --abandon` first asks the console about the snapshot that the rollback would use, and is refused with the cause if that is sure to fail. The console names what cannot be undone, or an obstacle that two looks at the journal,
3 s apart, both find. A dry run asks too. It costs each abandon one reading of the journal.

A doubt must not bar the only way to save a job whose cloud is gone for good. So the abandon goes ahead if the console does not answer, or if another file has taken an open input's name, since that may be an equal copy.
A file that goes between the question and the rollback still ends the job.
