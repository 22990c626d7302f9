# In a cloud, `rename` and `link` between two of the job's directories fail, and the job ends with 0 without its restart files

- Status: fixed
- Test: `tests/bugs/files/served/rename-between-job-directories-fails-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use
- Promise: V1, V2, F15
- Shows: a model runs in `run/` with `--files archive/`, both on one disk, as the README advises for output elsewhere. Each year it writes restart.tmp and does `call rename` into the archive. At home all four restarts arrive. After one move to a cloud every rename gives `EXDEV`, which Fortran's usual form does not report, and the next year overwrites the file. Expected: four files, or a failure with the cause. Got: only restart.1, no message, status 0. Python's `os.rename`, `os.replace` and `os.link` raise "Invalid cross-device link" instead, and crash the model.
- Repeats: 3 of 3 runs; the control (no move) is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/namespace.rs:94 (read; the errno was seen). Each served directory is a FUSE mount of its own, so the node's kernel refuses the call before home is asked. No document says so.
- The tester's idea for a fix: serve directories that share a mount at home from one mount (the view is one already), or catch `EXDEV` in the library and have home do it. At least fail the job by name, as for an unserved path. Also seen only in a cloud: `EXDEV` from a `$TMPDIR` on the same disk into the job's directory, and `EINVAL` for `RENAME_EXCHANGE` (remote/filesystem.rs:228). `link` between the sibling `--wdir`s of a coupled job fails too, and works once `--files` names their parent (seen).
- Found by: the user tester (a model)

## The fix

The keeper has the mount send a rename or link between two directories home, which gives `EXDEV` only if it would there. It costs two round trips. See [calls that the kernel settles](../calls-the-kernel-settles.md).
