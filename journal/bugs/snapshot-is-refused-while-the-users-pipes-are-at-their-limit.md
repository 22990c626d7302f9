# A snapshot or a move of a rank with a pipe of its own is refused: "cannot read a pipe: not permitted"

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/snapshot-is-refused-while-the-users-pipes-are-at-their-limit`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: plain use (a rank with a here-document or a pipe to itself, among 64 or more of one ordinary user on a node)
- Promise: The old manual's `moving.md`: pipes with both ends in the rank, or no writer left, travel with their content
- Shows: expected a snapshot. Got "rank 0 cannot be copied: cannot read a pipe: not permitted".
- Repeats: 2 of 2 runs of the script; once by chance, in random moves on a crowded machine
- Found by: a tester's random moves (a model). A fixer traced it

## The fix

- Cause: a pipe is read by `tee` into a new one, which was first given the same capacity. Past `fs.pipe-user-pages-soft`, Linux gives an ordinary user's new pipes two pages and lets none grow. The default is 64 MiB, and each rank lends its pages through a pipe of 1 MiB while it is copied, so a full node can reach that by itself. The script has another process take the room; that many ranks were not run.
- Fix: the copy may stay small if all that the pipe holds fits, as up to two pages do.
- What remains is a refusal that names the setting: for a fuller pipe, or on a target that has no room for the old capacity. A smaller pipe there could block a program that writes before it reads.
- Not taken: reading the pipe and writing its content back. That needs no second pipe, but would change the running rank's pipe, and merge its packets.
