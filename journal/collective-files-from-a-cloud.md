# Collective files from a cloud

## The problem

A netCDF-4 record of 20 variables took 3.2 s from a cloud and 0.05 at home. An `MPI_File_read_all` in runs of 1 KiB took 33 times a contiguous one. [The figures](figures-of-earlier-releases.md#libraries-and-collective-files-from-a-cloud) are on their own page.

## Records

Timing each MPI call showed what a variable is: a collective write of its fill value, an allreduce, and a collective write of its data. Each write was followed by a sync, to make it visible.

| Step | 5 variables, single runs on a busy machine |
|---|---|
| `24a86b7` | 1.85 s |
| No syncs, since the mount now orders writes with messages | 1.07 s |
| Rank 0 makes all the writes | No round trip; 0.18 s for 20 variables on a quiet machine |

After the first step two round trips a variable remained, because a writer's next message waits until its writes are home. Three ways round that were weighed, and none built but the last.

| Option | Verdict |
|---|---|
| Keep an HDF5 file's writes in rank 0's memory until a sync | Nobody may read such a file before, but a crash would lose records that stock MPICH leaves on the disk |
| Let those writes bypass the order, and have other ranks ask rank 0 before they touch the file | Rests on recognising HDF5, and needs a new call to the mount |
| **Gather to rank 0, and change nothing else** | A node that alone uses a file gets a lease, under which its messages do not wait. Any other reader recalls it, so this is right for every format |

Above 64 MiB the round trip is small beside the transfer, and several nodes write. An independent access by another rank ends the lease for 10 s, and the file is then as slow as after the first step.

`MPI_File_sync` took a round trip for each rank of a node, since the kernel holds the inode's lock through a FUSE `fsync`. Only ranks that have written now sync.

With ranks in several domains a variable still costs about 0.45 s. Nearly all of it is collectives that cross: HDF5's own, and the agreement in `MPI_File_set_view`, which HDF5 calls twice a write.
That was two agreements and is now one. None at all would need the shared pointer to be kept for each view.

## Interleaved reads

Each rank read for itself. Gaps under 8 KiB were read along, so runs of 8 bytes were tolerable. With wider gaps each run was a read out of sequence, which fetched a block and nothing ahead: a round trip a megabyte.
Ranks of one domain now own one long stripe each, read it in sequence and deal it out. Requests travel as strides, so a million runs are 32 bytes.

I first used the same exchange at home. There it made reads in runs of 1 KiB take 0.26 s where the page cache gave 0.02, and stripes of 8 MiB made such writes take 0.28 s against 0.14. So only served files are read that way, and writes
went back to stripes of 1 MiB. That last change has not been timed on a quiet machine. On Lustre an exchange would probably pay for reads too; we had none to measure.

A contiguous read took 1.1 s against `24a86b7`'s 0.6 on the quiet machine. It takes no exchange, and the same bytes cross. On a busy machine the two were alike, at 0.9 to 1.3 s. The cause was not found.
