# If a moved rank replaces its temporary file by a directory, that and its content never reach the first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-file-that-became-a-directory-is-not-delivered`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0 and "kept on east-0"; the first node has nothing under the name
- The tester's cause: `receive_piece` (`temporary/src/delivery.rs:166`) calls `mkdir` over the job's own older file, which is removed only after the refusal
- The tester's remedy: one placer for images and deliveries, which first removes what may be replaced
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a delivery knew only a file's bytes, mode and time, and only made directories under free names
- Fix: each name has one description, with attributes and access lists. Links and holes are kept, and a name may change its kind
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
