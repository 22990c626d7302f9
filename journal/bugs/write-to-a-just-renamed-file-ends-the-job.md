# Rotating a log ends the whole job if a cloud rank opens it for update in the same second

- Status: fixed
- Test: `tests/bugs/files/served/write-to-a-just-renamed-file-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use (a cloud rank opens a small log read-write for each line; another rank renames or removes it, with no message between)
- Promise: F11 (the file is not named), and the old manual's `files.md`, Failed writes, which lists no such cause; the same program runs to its end at home
- Shows: expected the line in log or log.1, and status 0. run ends the job with 1: "write to a file that has been removed or has changed its mode failed at home ... Stale file handle". Random concurrent use met it in 2 of 2 runs of 25 s with only unlink or only rename.
- Repeats: 3 of 3 runs; the control (the open comes before the rename) 0 of 3
- The tester's cause: crates/state/files/src/remote/opening.rs:157 (read). An O_RDWR open of a file that is all in the cache is answered at once and sent home by path, without O_CREAT. It fails there, so home has no such handle, and the next write, also deferred, counts as lost (home/session/caching.rs:209, promised_path).
- The tester's idea for a fix: wait for home for an open that can write, unless the node holds the file or a lease on it.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: An open goes ahead only through a handle that home already has for that very file. Any other waits, and home checks the file's identity. See [naming files by identity](../naming-files-by-identity.md).
- Cost: One round trip for the first reopening of a file that the node has just made, and for each reopening on NFS.
