# `flock` on a directory succeeds in a cloud but excludes nobody on another node, so updates are lost

- Status: fixed
- Test: `tests/bugs/files/served/lock-on-a-directory-excludes-nobody-on-another-node`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case
- Promise: F5, F2
- Shows: two ranks each add 30 lines to an index that they replace by `rename`, under `flock` on its directory (the usual lock for a file that gets replaced, and `flock DIR COMMAND` in a shell). Expected: 60 lines, as with both ranks at home (`ON=home:2`). Got, with one rank in a cloud: both hold the exclusive lock at once, 10 to 18 of the lines are lost, and the status is 0.
- Repeats: 3 of 3 runs; the control (a lock on a regular file) is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/filesystem.rs:51 and :384 (read). The kernel hands FUSE only the locks of regular files. A directory's lock stays in the node's kernel and never reaches home. The old manual's `files.md` says that locks "hold across all nodes", with no exception.
- The tester's idea for a fix: stand in for `flock` in the library and send a served directory's lock home (an ioctl on the directory, as for listing locks), or have the keeper's filter fail the job by name. `fcntl` read locks on a directory have the same gap (not tried).
- Found by: the user tester (a model)

## The fix

- Cause: as read.
- Fix: the keeper sees `flock`, and has home open and lock the directory. [How a signal ends the wait](../calls-the-kernel-settles.md#a-lock-on-a-directory). An exclusive lock on a directory outside the job's is refused, as one on a file there is.
- A wrong guess was that nothing ordinary takes that lock. A restorer locks the directory of each temporary file, which in `/tmp` may be the view's, so its lock passes the keeper.
- Other test: `kinds::a_wait_for_a_directorys_lock_ends_with_a_signal_or_with_the_holders_close`.
- Left: `fcntl` can lock a directory only for reading, which excludes nobody at home either.
