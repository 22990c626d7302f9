# In a cloud, a file's time of modification changes once more after its last write

- Status: fixed
- Test: `tests/bugs/files/served/a-written-files-time-changes-with-no-write-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that compares a fresh file's times
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: the time moved by 33 ms, which is the way home. `tar` and `gzip` straight after a write did not notice, in 12 tries.
- Cause: the node answers `stat` from its own clock until it next asks home, whose kernel stamps the write as it arrives (`remote/knowledge.rs`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

A program's `stat` of a file that its node has changed now waits for home's times. That costs one round trip, which also settles the files that were written after it. The kernel's, the keeper's and the library's own
looks do not wait, so `open`, `read`, `lseek` and a snapshot cost what they did.

Nor does the maker of a file wait while that is still empty and open, since C, Fortran and Python call `fstat` in each `open`, and every new file would cost a round trip. The time that it sees then can still shift once.

## Other ways

One was built and run: after each write the node had home set the file's time of modification to the one that it had shown. It was undone, since it loses data.

| One run each, over a round trip of 60 ms | As it is | With that fix |
|---|---|---|
| The time of modification moved by | 54 ms | 0 |
| The time of change, which `tar` compares, moved by | 54 ms | 39 ms |
| Files that an archiver at home took, of 50 written 37 ms apart | 50 | 45 |

The archiver took what was newer than its last pass, every 0.2 s, as `find -newer` does. A file that arrives after a pass with a time from before it is never taken. A cut would widen that gap to its own length.

No call sets a time of change, so a node can know it only by asking home.
Having the node go on showing its own time makes ranks disagree after a barrier, where today they agree, and the time would still change in a move.
