# On NFS, a home rank's mapped page undoes a parted neighbour's unordered write

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: two ranks of one host are parted, and change their own bytes of one page with no message between, the one at home through a mapping. The other's synced bytes are undone, with status 0
- Cause: an NFS client sends a mapped page whole

## The fix

A shared mapping of a file on NFS that is open for writing ties its host, as a segment does. The keeper asks the agent before the `mmap` or `mprotect`, and the agent looks once for earlier ones when it begins to watch a rank.
If the host's ranks are on several nodes already, the call never runs: the job is stopped, and kept if it has a snapshot. Both ran on NFS 4.2, once.

The stop does not depend on the whole job being spread, which would have been simpler: that would end a model with a mapped file at any burst. Ranks of different hosts could undo each other's pages under any MPI.
The price is that the tie lasts for life, and that parted ranks cannot take turns at a mapping. [The script for that](a-home-ranks-mapping-parts-from-a-cloud-ranks-file.md) now gives each rank a host of its own.

## Why it was open

[Refreshing mappings at each message](../ranks-on-nfs.md) was built, and makes ordered changes right. It cannot help here: the store makes no call, and the kernel may send the page at any time, so the keeper cannot send only
the bytes that differ, as a mount does. Stopping the job whenever another node writes a file that a parted rank has mapped would also stop programs that are now right, such as those that map their own pages of one file.
A stop for one page needs the console to know each node's pages, which was not built.

Refusing the move cannot close it either, since the ranks may open and map the file only after they have been parted, as they do in the script. A tie would have to hold the `mmap` or the write until the ranks are together again. That was not built.

## An attempt that failed

A stop that needs only the mapping's keeper was built. Before each refresh it read from `smaps` which shared mappings had dirty pages, and asked the server for those files' sizes alone, which renews their times and sends no page.
It stopped the job if such a file had changed since the last refresh. These ran on NFS 4.2:

| Case | Result |
|---|---|
| This script | Stopped in 2 of 2 runs. In the one that was examined the file had lost the bytes all the same, and the job was killed with status 137 |
| [Ordered changes](a-home-ranks-mapping-parts-from-a-cloud-ranks-file.md) | Still right, in one run |
| This script, with an `fsync` after the store | Still wrong with status 0, in one run: the page had gone before the keeper looked. The kernel's own write-back would do the same |
| The other rank writes a page of its own, inside the file | Stopped in one run, though the two share no page |
| The other rank's write makes the file longer | Not noticed, in 2 of 2 runs. The cause was not found |

So it misses programs that sync, and stops those that keep to their own pages. It was taken out again.
A stop at every writable `mmap` of a parted rank would miss nothing, but would end the ordered case too.
