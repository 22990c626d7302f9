# A moved rank has no `io_setup`

- Status: fixed
- Test: `tests/bugs/migration/processes/a-moved-rank-has-no-asynchronous-io`
- Rank: 3 (model-labelled)
- Group: survey
- Found by: a model, by reading
- Kind: broken promise
- Trigger: unusual
- Promise: what a rank could see at home stays true after a move, or the move is refused
- Shows: the call gives `ENOSYS`.
- Cause and fix: as [after a snapshot](a-snapshot-takes-asynchronous-io-from-a-home-rank.md). The script also shows that a cloud rank has no `io_uring`: the journal had said that its effects pass unseen there, but the filter withholds it from every watched rank.
