# Opening a named pipe of the job's directory with `fopen(name, "a")` fails in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/opening-a-named-pipe-to-append-fails-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: a call fails
- Takes: plain use
- Regression: yes
- Promise: The old manual's `files.md` (a named pipe "joins the processes of the node that made it")
- Shows: a cloud rank makes a pipe, and `awk`'s `print >> "pipe"`, `tee -a pipe` or Python's `open("pipe", "a")` fails with "Inappropriate ioctl for device". Expected: the data comes through.
- Repeats: 3 of 3 runs at deca666. The control (`>`) and the release are right.
- The tester's cause: read. `before_seek` in library/watch/src/mounted/appends.rs sends `TRUE_POSITION` to any `O_APPEND` descriptor on the mount's device. A pipe answers `ENOTTY`, which becomes the result of `lseek`, and the C library and Python forgive only `ESPIPE`. `renew_source` should likewise fail a `splice` from such a pipe, through `fadvise` (not tried).
- The tester's idea for a fix: prepare only for regular files, and let the kernel make the call if preparing fails.
- Found by: the second tester of the fixes (a model)

## The fix

The cause was as read. The keeper corrects calls on regular files only. An error in preparing still fails the call, since the kernel would otherwise give the wrong answer.
