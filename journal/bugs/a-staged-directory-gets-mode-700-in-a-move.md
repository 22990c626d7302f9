# A staged directory has mode 700 after a move, and the first node's own gets that on the way back

- Status: fixed
- Test: `tests/bugs/files/temporary/a-staged-directory-gets-mode-700-in-a-move`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. Moves and rollbacks replace or remove only the job's own temporary files.
- Shows: the rank sees 700 for 775. After `mkdir -p` and a move home, home's directory shuts its group out. Status 0
- The tester's cause: `make_and_lock` (`checkpoint/src/temporary/placing.rs:252`) makes parents with 700. A failed `mkdir` lists the directory as written (`note_named`), so `finish_directory` sets that mode at home (read)
- The tester's remedy: images describe each directory on the way; only calls that succeed count as writes
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a restore makes the directories that lead to its files with mode 700, and the next image carried that home
- Fix: the keeper gives them the census's modes before the rank runs
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
