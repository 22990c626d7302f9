# In a cloud, a file's time of modification changes once more after its last write

- Status: open
- Test: `tests/bugs/files/a-written-files-time-changes-with-no-write-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that compares a fresh file's times
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: the time moved by 33 ms, which is the way home. `tar` and `gzip` straight after a write did not notice, in 12 tries.
- Cause: the node answers `stat` from its own clock until it next asks home, whose kernel stamps the write as it arrives (`remote/knowledge.rs`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Home could set the node's time after each write, but not the time of change, and a rollback tells other writers by those stamps. Having `stat` wait for home costs a round trip at each `open` of a fresh file, which is what leases are there to save. Neither was tried.
