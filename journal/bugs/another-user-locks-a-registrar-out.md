# A registrar leaves its state directory open to all, so another user can lock it and keep the registrar from starting

- Status: fixed
- Test: `tests/bugs/security/users/another-user-locks-a-registrar-out`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile user of the host, and a registrar that is started by hand, not by the systemd unit)
- Promise: S11
- Shows: the registrar makes its `--state`, with mode 755. User 54321 runs `flock DIR sleep 30`, which waits until the registrar next stops. Expected: that user cannot open the directory, and the registrar restarts. Got: it exits with 1 and "another registrar uses ...", for as long as the user likes.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/registrar.rs:69 makes the directory with `create_dir_all` before crates/daemons/registrar/src/disk.rs:42 would make it with mode 700, and :52 locks the directory itself (read; the mode is shown).
- The tester's idea for a fix: use the agent's `private_directory`. That also checks the owner, which a registrar and a relay never do: in a directory that another user has made, they write `log.new` and `metrics-address` through links (read).
- Found by: the guards tester (a model)

## The fix

The cause was as read. The command makes the directory with mode 700. One that exists already is left as the operator has it, so one from an earlier release needs `chmod 700`. A directory that another user made first is not refused.
