# A replay on another console reads changed system data with no word

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-on-another-console-reads-changed-system-data-with-no-word`
- Rank: 2 (model-labelled)
- Group: consoles-own-disk
- Found by: a tester (a model)
- Promise: A replay that finds a changed file on a host's own disk stops the job. In `/usr` the bytes of data count (the old manual's `undo.md`).
- Shows: A cloud rank reads a table in home's `/usr/share` after its snapshot. The job loses its `run`, the table is updated, and `resume --detach` runs it on. The replay reads the new bytes, and the job exits with 0 and no warning. A reboot of the console's host counts as another host too (read).
- Cause: The view notes a cloud rank's use of a path outside the job's directories only as `Question::Status` (`crates/state/files/src/remote/view/filesystem.rs`). Of a system's names on another host, `Legacy::of` hands on only `Question::Contents`. So neither the next console nor the replay checks the file (read).
- Repeats: 3 of 3 at 7814107d and later, and the control is right. A build from before 7814107d refuses to resume, and names the file. That build is wrong too if the table is on another disk than the journal, so the commit has widened an older gap.
- Fix: The view also notes `Question::Contents` when a rank opens a system's data. It does not for code, which may differ on the next console, and which would cost a message for each library.
