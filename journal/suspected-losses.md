# Suspected losses around kept jobs and replays

A reviewer (a model) read the undo crate and the console's keeping at 4b822ed1. None of these has been reproduced, so none has a script. Likeliest first.

| Where | What would happen |
|---|---|
| `undo/src/restore.rs`, `clash.rs` | The user puts a file in a directory that the job made after the snapshot. A rollback sets it aside until the next snapshot, and the replay looks for it meanwhile |
| `console/src/kept/shelved.rs` | The newest snapshot's holders are silent during `resume`. It takes home's older copy with no word, clears the newer shelves, and repeats piped lines |
| The same | `run` dies after a snapshot is safe, and before it has released the lines that this covers. The handover has no output, so they never appear |
| `undo/src/journal.rs` | The console dies between marking a rollback done and handing on the lost course's answers, so the replay is not watched |
| `console/src/protection/replay.rs` | An error from `departure` counts as no departure, also at the job's end |
| `console/src/kept/handover.rs` | In a disk's outage the file of effects can be neither saved nor removed, and `resume` later trusts it |
