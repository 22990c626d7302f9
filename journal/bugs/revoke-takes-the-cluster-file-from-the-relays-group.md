# `revoke` drops the cluster file's owner and group, so the relay cannot read it and nobody is shut out

- Status: fixed
- Test: `tests/bugs/security/users/revoke-takes-the-cluster-file-from-the-relays-group`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Revoked credentials are shut out about a second after home's relays get the file.
- The tester's cause: `Editing::finish` (crates/core/cluster/src/init.rs) now keeps the file's mode, but `replace_file` makes a new file with the caller's user and group, and no access list. The last release always wrote mode 644.
- The tester's idea for a fix: Give the new file the old one's owner, group and access list, and fail before the rename if that cannot be done.
The cluster file is `root:causeway` with mode 640, and the relay that reads it runs as `causeway`. Root runs `revoke east` on that file. It exits with 0
and leaves the file `root:root` with mode 640. The relay logs "Permission denied" once and keeps the old generation, and east still runs jobs.
No daemon of that user can read the file at its next start. `add-domain` writes the file in the same way.
It showed in 2 of 2 runs, and the control (mode 644) is right. The last release does not have it: it came with the fix of
`revoke-and-add-domain-make-a-private-cluster-file-readable-by-all`.

## The fix

The cause was as read. `replace_file` gives every file that it replaces the old one's owner, group and access list before the rename, so the same holds for credentials that root issues again for a service account. If the owner cannot be kept, the command fails and the file stays, unless everybody may read it anyway.

Writing in place would keep all of that for nothing, but a daemon could then read half a file.
