# After a rollback a shared mapping shows an old private copy, if another process had changed the file

- Status: fixed
- Test: `tests/bugs/migration/open-files/rollback-cuts-a-shared-mapping-off-from-its-file`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R13 (other processes' changes stay), R1
- Shows: home ranks read `setting` through a read-only MAP_SHARED mapping. After a snapshot the user changes it in place from 1 to 2, a node is lost, and the user changes it to 3. Expected: the ranks see 3, as in an undisturbed run. Got: both see 1 for the rest of the run, with status 0 and no warning.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/state/mover/src/manifest.rs:264 (read). `find` takes a mapped file in place only if its content has the snapshot's hash, though it is the very same inode. Otherwise it maps the stored copy, which is right for a library but cuts a shared mapping off from its file for good.
- The tester's idea for a fix: note in the manifest that a mapping is shared, and map such a file in place whenever it is the same file, or else refuse. Such a rank also gets no snapshot at all while it writes that file with `pwrite` ("it changed while it was sent").
- Found by: the rollback tester (a model)

The manifest now says which mappings are shared. If the name leads to the very same file, that is mapped, whatever it holds by then. The stored copy serves only if the file has lost its name or the node has another. A shared file that changes while it is stored no longer fails the snapshot.
