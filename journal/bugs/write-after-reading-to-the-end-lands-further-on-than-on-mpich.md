# After `MPI_File_read` has met the end of a file, the next write leaves a hole that stock MPICH does not

- Status: fixed
- Test: `tests/bugs/files/served/write-after-reading-to-the-end-lands-further-on-than-on-mpich`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a program reads to the end with a buffer that is larger than the rest, and then writes or reads on without a seek)
- Promise: B1 (no change to the program), I1. No document lists the difference.
- Shows: a file of 8 bytes is read with a count of 1,000, and 4 bytes are written. Expected 12 bytes, as on MPICH 4.0.2 and 5.0.2. Got 1,004, with zeros between, and status 0. A reader that follows a growing file would skip data in the same way.
- Repeats: 3 of 3 runs; the control (no short read) 0 of 3
- The tester's cause: crates/library/mpi/src/file/transfer.rs, `advance` (read). The pointer moves by what was asked for. The standard's formula says so too, but MPICH moves it by what a contiguous `MPI_File_read` got. For `MPI_File_read_all` both move by the request.
- The tester's idea for a fix: take the unread part back after a short independent read, or list the difference in the old manual's `collectives.md`.
- Found by: the clients tester (a model)

## The fix

- Cause: as the tester read. MPICH is less regular than was thought. This is its position after asking for 100 bytes of a file of 10, the same on 4.0.2 and 5.0.2:

  | Call | One rank | Two ranks that read the same bytes |
  |---|---|---|
  | `MPI_File_read` | 10 | 10 |
  | `_read_all`, `_iread_all`, `_read_all_begin` | 10 | 100 |
  | `_iread`, `_read_shared` | 100 | 100 |
  | Any, with gaps in the view or in memory | The whole request | The whole request |

- Fix: the table is followed. The individual pointer counts bytes, as MPICH's does: rounding it down to an elementary type would overwrite the file's last bytes, and rounding up would leave a hole.
- Not followed: a collective read of several ranks always moves by the request, as the standard says. From memory, MPICH falls back on independent reads if the ranks' ranges do not interleave, subject to hints. That case was not measured.
- Test: `collectives::a_short_read_leaves_the_pointer_where_mpich_does`, whose program also passes on stock MPICH.
