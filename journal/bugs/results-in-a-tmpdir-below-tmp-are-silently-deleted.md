# What a moved rank leaves in a `$TMPDIR` such as `/tmp/job.1` is deleted undelivered, with status 0

- Status: fixed
- Test: `tests/bugs/files/temporary/results-in-a-tmpdir-below-tmp-are-silently-deleted`
- Rank: 1 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, no word, and no node has the result. The same with `TMPDIR` or `--scratch`
- The tester's cause: `files/src/remote/namespace.rs:154` makes a mount point in the node's real `/tmp`. `Journal::reach` (`temporary/src/journal.rs:71`) takes that empty directory for the ranks', so `deliveries.rs:103` drops every claim
- The tester's remedy: the agent reaches ranks' directories only by descriptors from their namespace, and never discards an instance with undelivered names
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the agent took an empty mount point for the ranks' directory
- Fix: a missing directory inside another temporary one is simply made there
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
