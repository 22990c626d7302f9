# Deleted files that ranks share

Each rank carried its own copy of a deleted file, unless a write lease showed another opening. A lease cannot tell on NFS, or if the rank has the file open twice, and a mapping was never asked about.
Three scripts showed a file that split in silence. Where the lease did tell, the job had no snapshots.

**The rule:** a deleted file that one rank can write and another holds, by a descriptor or a shared mapping, is a [segment](group-images.md). It ties its ranks, one of them carries it, and the others take it from that one.
Such a holder outside the company refuses the copy.

| Way | Outcome |
|---|---|
| Refuse whenever the agent finds two holders | Not built. Such a job would have no snapshots |
| Make every deleted file a segment | Not built. A replaced input that all ranks still read would tie them, and a lone scratch file needs no carrier |
| Make the new file beside the old one in a cloud too | Rejected by reading. Home counts a served file's openings, and would take the neighbour's for another node's at the next stop. It goes to `/tmp` |
| Delete the lease | It stays for a file that one rank holds, since it also sees other accounts' processes |

The cost is that a rank with a deleted file now waits for its node's other ranks to stop, and for one look at the node's `/proc`, as a rank with shared memory does. That was not timed.

Left, by reading: ranks that open a served file in a cloud and then remove it are still refused. On Btrfs a mapping and a descriptor show different devices, so a rank that only maps the file is not seen.

`every_view_of_a_file_goes_on_showing_it` in `tests/moves/groups.rs` keeps the kind closed. By a seed, three ranks write, read and map sixteen files, temporary or the job's, named or not, through two moves and a rollback.
