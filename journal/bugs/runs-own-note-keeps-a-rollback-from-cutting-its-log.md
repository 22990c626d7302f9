# `run`'s own note keeps a rollback from cutting `>log 2>&1` back, so steps appear twice

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/runs-own-note-keeps-a-rollback-from-cutting-its-log`
- Rank: 1 (model-labelled)
- Group: printing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Output to `run`'s own file is cut back; a pipe of its own gets only lines that a safe snapshot covers, and all at the end. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: A burst gets the note on slow sends, and then loses a node. Status 0, and the log has 94 steps twice, with a marker between.
- The tester's cause: console/src/advice.rs:53 and 60, outlook.rs:36 and supervise.rs:147 use `eprintln!`, past the printer's count of bytes. output/file.rs:64 takes that for another writer, and drops every mark, also that of home's copy.
- The tester's remedy: Send all of the console's own lines through `Book::say`, as a detached console does.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Some forty places in three crates print from a console, so no list of calls would have lasted. When standard error is a file, `run` now takes that descriptor through its book, as a detached console does.
