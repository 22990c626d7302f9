# access(W_OK) on an unserved directory fails in a cloud with no word, so output is skipped and the job exits with 0

- Status: fixed
- Test: `tests/bugs/security/users/writable-directory-silently-looks-read-only-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case (a program or script tests that it may write, as with test -w or os.access, and otherwise skips the output or puts it elsewhere)
- Promise: F15
- Shows: expected what a rank finds at home, or a failed job that names the path. The cloud rank gets EROFS, its results are missing, and run says nothing and exits with 0.
- Repeats: 3 of 3 runs; the control (--files serves the directory) 0 of 3
- The tester's cause: crates/state/files/src/remote/view/filesystem.rs:137 (read) answers EROFS for W_OK without asking home or telling the user.
- The tester's idea for a fix: answer as home would, so that the write which follows is refused and named.
- Found by: the files tester (a model)

## The fix

`access(W_OK)` in the view asks home (`Query::MayWrite`), for a round trip. The write that follows is refused and named. A program that probes a directory and falls back to another now takes the same branch as at home, so it may need `--files`.
