# On a file system that is not a local disk's, a rollback silently undoes the user's edit however late it comes

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-on-a-network-disk-silently-undoes-the-users-later-edit`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (the script needs root and bindfs, which stands in for NFS or Lustre)
- Promise: R13, R14 (X40 excuses it)
- Shows: the job updates one field, the user corrects another 5 s later, and a node is lost. Expected the edit to stay, or a clash, as on a local disk. Got no word and status 0, and the edit is in no file.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/undo/src/clash.rs:76 looks at times only under `Trust::Local`, which ledger.rs:92 gives to seven types of file system (read; the control agrees).
- The tester's idea for a fix: go by bytes and not by times: undo only the ranges that the job wrote, and call any other difference from the saved block a clash.
- Found by: the known tester (a model)

## The fix

The cause was as read. The ledger has the ranges that the job overwrote, and any other difference from a saved block is a clash, on any file system. A writer there also asks for a file's stamp after a second's rest, and a later one gives a warning and keeps both versions. Only bindfs was at hand to try. See [Whose change is it?](../whose-change.md).
