# `revoke` on an older copy of the cluster file says that the domain is shut out, and its credentials still work

- Status: fixed
- Test: `tests/bugs/security/clouds/revoke-on-an-older-cluster-file-shuts-nobody-out`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (the operator's file was put back by version control or a configuration tool after an earlier `revoke`)
- Promise: S7
- Shows: east has credentials of generation 2, and the file is back at 1. `revoke east` exits with 0, and the file is copied to home's relays as it advises. Expected east shut out, or an error. Got generation 2 a second time, and east still runs jobs with the credentials that were to end.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: crates/core/cluster/src/init.rs:107 adds one to the file's number alone, although `credentials/east/` beside it shows a later one (read).
- The tester's idea for a fix: take the greatest of the file's generation plus one, the issued credentials' plus one, and the Unix time, as `add-domain` does.
- Found by: the operator's-tools tester (a model)

## The fix

Fixed as a sibling of [two revokes at once](two-revokes-at-once-lose-one.md), before it was reported.
