# `revoke` and `add-domain` make a private cluster file readable by every user

- Status: fixed
- Test: `tests/bugs/security/users/revoke-and-add-domain-make-a-private-cluster-file-readable-by-all`
- Rank: 3 (model-labelled)
- Kind: security
- Takes: an unusual case (the operator keeps the file at mode 600, because a start or stop command in it has a token)
- Promise: S13 in spirit; the old manual's `security.md` treats the file as a secret (S9), and nothing says that these commands change its mode
- Shows: expected mode 600 afterwards. Got 644. The owner and group also become the caller's (one run), so a file that a group of operators could edit no longer can be.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: crates/core/cluster/src/init.rs:84 and :116 pass 0o644 to `replace_file` (read).
- The tester's idea for a fix: give the new file the old one's mode, and its owner and group where that is allowed.
- Found by: the operator's-tools tester (a model)

## The fix

Fixed as a sibling of [two revokes at once](two-revokes-at-once-lose-one.md), before it was reported.
