# Output that a cloud rank stores through a mapping is lost on a full disk, and the job exits with 0

- Status: fixed
- Test: `tests/bugs/files/served/mapped-output-is-silently-lost-on-a-full-disk`
- Rank: 1 (model-labelled)
- Kind: lost data, false success
- Takes: an ordinary fault (home's disk fills; the program maps its output, closes, stores and unmaps with no msync)
- Promise: F10, F11
- Shows: expected the job to fail, as it does with both ranks at home (SIGBUS, 135; PLACES=home:2 shows that). Got status 0 and no warning, with 8 of 16 MiB missing, and the barrier behind the stores was seen.
- Repeats: 3 of 3 runs; the control (the output fits) 0 of 3
- The tester's cause: crates/state/files/src/remote/writing.rs:68 and home/open_file.rs:127 (read). Near a full disk a write is not deferred, so its failure goes back to the caller and home.lose() is not called. For a mapping's pages the caller is the kernel's write-back, and the program's store has long succeeded.
- The tester's idea for a fix: treat every write of a mapping's pages (flags is None) as already promised, so that its failure ends the job. The twin is updated before the write is known to have landed, too (writing.rs:35).
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: The write-back of a page is always a promised write, so its failure ends the job by name. The twin's early update then no longer matters.
- Cost: None.
