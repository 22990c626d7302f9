# A cloud rank that waits for a new file reads the contents of an earlier, removed file under its name

- Status: fixed
- Test: `tests/bugs/files/served/new-file-is-read-with-a-removed-files-contents`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (files as a mailbox: the producer renames fields.N into place and removes it once it is taken; the consumer polls for the name). Home's file system must reuse inode numbers, as ext4 and XFS do
- Promise: F2
- Shows: expected fields.3 to hold 3. Got the bytes of the removed fields.2, which fields.3 never held, in about every second step. Status 0.
- Repeats: 4 of 4 runs; the control (nothing is removed) 0 of 3
- The tester's cause: crates/state/files/src/remote/lookup.rs:66 and 124 (read). The background renewal of an absent name (ask_for_name with drop) notes name -> number but never calls learn(). The next lookup finds that number's old Knowledge current and answers from it; open_at_once and read then use the kept bytes. The deferred open compares only the number, which the new file has inherited.
- The tester's idea for a fix: learn() from every lookup's answer, and treat a name that appears as news. Tell files apart by more than the inode number (a generation or birth time). The same skip makes a renamed marker file no news, so that other files are stale after it is found.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: All answers about a name pass through one function, which learns the file's description and treats a changed name as news. Files also carry a generation, from their file handle. See [what ends a node's knowledge](../news-and-stale-answers.md).
- Cost: One `name_to_handle_at` at home for each description.
