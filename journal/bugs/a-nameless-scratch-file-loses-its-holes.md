# An unlinked scratch file loses its holes in a move or rollback

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-nameless-scratch-file-loses-its-holes`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number.
- Shows: one byte at 100 MiB takes 100 MiB afterwards. Its extended attributes go too. One longer than the scratch disk or memory could not be restored (read). Fortran's direct-access `status='scratch'` files are such.
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:281 reads, and reopening.rs:102 writes, the whole length. The fix of `sparse-scratch-file-blocks-shrink...` covered only named files.
- The tester's remedy: carry nameless files with the code for temporary ones.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: its zeros were written out. If it had holes, each page of zeros now becomes one.
