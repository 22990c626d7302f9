# If the agents' user has another number in the cloud, each command of a moved rank prints a loader error into its output

- Status: fixed
- Test: `tests/bugs/security/users/moved-ranks-commands-preload-a-library-that-is-not-there`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`useradd --system` in the old manual's `deployment.md` and `system: true` in packaging/cloud-init.yaml choose the number on each host)
- Promise: V1, V2; the old manual's `deployment.md`, `--library` (another path only means that a move carries the library)
- Shows: a rank runs `expr 6 \* 7 >file 2>&1` at home, and again after a move. Expected: 42 twice. Got: "ERROR: ld.so: object '/var/tmp/causeway-61001/.../libmpi.so.12' from LD_PRELOAD cannot be preloaded" before the 42, with status 0. The same line goes to the job's standard error for every shell and command that the rank starts.
- Repeats: 3 of 3 runs; the control (equal numbers) is right in 3 of 3
- The tester's cause: crates/daemons/agent/src/job/launch.rs:93 puts the first node's library directory into the rank's environment, and its default holds the user's number (agent/src/state.rs:17). A move carries the mapped library, but nothing is at that path on the target, whose /var/tmp is its own (read).
- The tester's idea for a fix: make the library appear at the first node's path in the rank's own mount namespace. That path is in the target's /var/tmp, where no agent has checked who owns it, so whoever makes it there would have their code loaded by the rank's commands (read, not tried).
- Found by: the plain tester (a model)

## The fix

The cause was as read. The rank's note names its first node's library directory. The target installs the library there too, after the usual check of the owner, or refuses the move. See [ordinary accounts](../ordinary-accounts.md).
