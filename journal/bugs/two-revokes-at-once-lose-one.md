# Of two `revoke` commands at once, one is lost, and both report success

- Status: fixed
- Test: `tests/bugs/security/clouds/two-revokes-at-once-lose-one`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case (a script that revokes each cloud in the background)
- Promise: S7
- Shows: `revoke east & revoke west`. Expected: both generations rise, or one command fails. Got: both exit with 0, and one domain is still at generation 1, so its old credentials stay good. Its new ones work too, so nothing shows the loss.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/core/cluster/src/init.rs:109 to :114 read, edit and replace the file with no lock (read).
- The tester's idea for a fix: hold a lock on the file's directory from the first read to the rename. `add_domain` (:69) is the same, and two at once also choose the same id and generation.
- Found by: the operator tester (a model)

## The fix

`revoke` and `add-domain` hold a lock on the directory of the real file from its first reading to its replacement.

Two siblings went with it. The file keeps its mode. And `revoke` in an old copy of the file counts on from the credentials that lie beside it, so it does not issue a generation twice (`revoking_in_an_old_copy_...` in tests/network/setup.rs). Using the Unix time as the generation was considered: two commands in one second could then lock out a domain that `add-domain` makes next.
