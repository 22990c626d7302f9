# `$XDG_RUNTIME_DIR` looks writable in a cloud, and is not

- Status: fixed
- Test: `tests/bugs/files/temporary/xdg-runtime-dir-looks-writable-in-a-cloud-and-is-not`
- Rank: 2 (model-labelled)
- Kind: failed job
- Takes: plain use (a program that uses that directory if it can write there, and else `/tmp`)
- Promise: an unmodified job runs in a cloud
- Shows: `test -w` said yes, and `mktemp` then failed with `EROFS`.
- Regression: of b0afabaf, [which shows home's `/run`](a-file-in-run-looks-absent-in-a-cloud.md). The build before is right.
- Found by: a review tester (a model). Its script was lost, and a fixer (a model) wrote this one.

## The fix

- Cause: `access` got home's answer, as anywhere in the view. Elsewhere the write that follows fails the job by name, so that no output goes to another place than at home. In `/run` it only gives an error.
- Fix: `access` gives `EROFS` for a directory in `/run`. Those in `/run/user` also show no write permission, since Perl's `-w` reads the mode.
- Cost: That mode differs from home's.
- Not kept: Making it a scratch directory of every job. A node may have another user's directory of that number, and would refuse the rank, and an input there would look absent again.
- Left: A program that writes there without asking, or after asking only whether the directory exists, gets `EROFS`. It needs `--scratch "$XDG_RUNTIME_DIR"`.
