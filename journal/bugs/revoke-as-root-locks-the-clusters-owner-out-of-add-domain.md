# One `revoke` as root locks the cluster's owner out of `add-domain`

- Status: fixed
- Test: `tests/bugs/security/users/revoke-as-root-locks-the-clusters-owner-out-of-add-domain`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: The cluster file and credentials are kept across an upgrade, and the changelog says that `.domain-ids.toml` needs nothing done.
- The tester's cause: `Ids::save` (crates/core/cluster/src/ids.rs) makes the file with mode 600 for whoever runs the command. `replace_file` keeps an owner only if the file is there, and a cluster from an older release has none.
- The tester's idea for a fix: Give a new `.domain-ids.toml` the owner, group and access list of `authority.key`.
A service account owns a cluster that 0.4.0 made. After the upgrade, root runs `revoke east` once. Each `add-domain` by the owner then fails with
"cannot use .domain-ids.toml; mend or delete it: Permission denied". The advice to delete it loses the record of ids. By the code, the owner's `revoke` silently stops recording too.
This is a regression from e845d700. It showed in 3 of 3 runs, once on a cluster that the last release had made. The control, the build before the fix and the last release are right.

## The fix

The cause was as read. The record of ids gets the owner, group and access list of `authority.key`.
