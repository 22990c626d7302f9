# A move carries the cluster's keys from $TMPDIR to a cloud node's disk, though the job never used them

- Status: fixed
- Test: `tests/bugs/security/clouds/move-carries-unused-keys-from-tmpdir-to-the-cloud`
- Rank: 1 (model-labelled)
- Kind: security
- Takes: plain use (`tar cf $TMPDIR/site.tar site` to hand out credentials, and later a move)
- Promise: S9; the old manual's `paths.md`, Keys ("whatever its name and cluster")
- Shows: a private $TMPDIR, of mode 700, holds a 20 KB tar of the cluster's folder, which tar made with mode 644. A rank that uses no temporary file moves to east. Expected: the archive stays, as it does in the job's directory. Got: "done", and authority.key lies on the cloud node's disk, also after the job. No cloud did anything, and nothing is said.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/temporary/src/census.rs:226 offers each unused file of the user's, and takes only its own mode for a sign of a key. The rules of `keys::is_key` and `Scope::hides` apply to served files alone (read).
- The tester's idea for a fix: apply both to what is offered, and to inputs in checkpoint/src/temporary/saved.rs:140. By the same path the cluster file follows from a `--scratch` directory, and the user's dot files if $TMPDIR is $HOME; snapshots hold them too (read).
- Found by: the guards tester (a model)

## The fix

- Cause: As the tester read it: only a file's mode marked it as a key.
- Fix: The census offers no file that home's key search finds, and no dot file of `$HOME`. It marks such files as withheld if a rank has read them. They stay, and a rank that then wants one is stopped. A file that the rank wrote itself still follows, as its memory does.
- Cost: Inputs that may follow are searched at each census.
