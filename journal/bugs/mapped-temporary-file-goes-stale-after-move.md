# After a move, a shared read-only mapping of the rank's own scratch file no longer shows what the rank writes

- Status: fixed
- Test: `tests/bugs/migration/open-files/mapped-temporary-file-goes-stale-after-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (write with `pwrite`, read through `mmap(PROT_READ, MAP_SHARED)`, as LMDB, SQLite with mmap_size and `numpy.memmap(mode="r")` do; one move)
- Promise: V2, V1, V5, V13 (V11 would allow a refusal)
- Shows: the rank writes 2 and its mapping should show 2. After the move it shows the old 1 for good, with status 0. Rank 0 has a named file in $TMPDIR, rank 1 a `tmpfile()`.
- Repeats: 4 of 4 runs, both ranks; the control 0 of 4
- The tester's cause: crates/library/checkpoint/src/mappings.rs:96-112 lets a shared mapping without PROT_WRITE move. That of a deleted file becomes anonymous memory (:106), and that of a named one is mapped from a shipped copy (:112; restorer/memory.rs:84 insists on the real file only if it was mapped through a writable descriptor). The descriptor and the name are rebuilt apart from it, as another file (read).
- The tester's idea for a fix: refuse a shared mapping of any file that travels in the image, or map it again once that file is in place. Private mappings' untouched pages, and a later `mprotect` to writable of the deleted file's mapping, part from the file in the same way.
- Found by: the moves tester (a model)

The mapping and the file were rebuilt apart. For a shared mapping of a temporary file that follows the rank, or of a deleted file that it has open, the image now keeps only the place, and the new copy maps the rebuilt file there. A refusal would have denied such programs their snapshots too.

Other test: `unnamed_files_keep_their_seals_times_locks_and_mappings` in `causeway-mover`.
