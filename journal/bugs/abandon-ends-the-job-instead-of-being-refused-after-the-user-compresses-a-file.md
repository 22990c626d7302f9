# shrink --abandon ends the job, instead of being refused, if the user has compressed an output file during the cut

- Status: open
- Test: `tests/bugs/rollback/abandon-ends-the-job-instead-of-being-refused-after-the-user-compresses-a-file`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `shrink --abandon` rolls back to home's copy, and is refused if there is none. A cut-off domain is waited for without limit.
- The tester's cause: the abandon is decided without asking the console whether the files can be taken back. The console knows, since it looks the journal over, but no new snapshot can follow during a cut (from the manual and the behaviour).
- The tester's idea for a fix: have the console check the journal before the decision, and refuse with the file's name. The user can then wait for the link, or put the file back.
- Shows: a cloud rank finishes `january`, the cloud is cut off, and the user runs `gzip january`. `shrink j east --abandon` is decided, and the job ends with 1: "january has been moved, removed or replaced". The whole run is lost, though its ranks were alive and the link then heals.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.
