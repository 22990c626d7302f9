# On NFS, a home rank's mapped page undoes a parted neighbour's unordered write

- Status: open
- Test: `tests/bugs/nfs/a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: two ranks of one host are parted, and change their own bytes of one page with no message between, the one at home through a mapping. The other's synced bytes are undone, with status 0
- Cause: an NFS client sends a mapped page whole

## Why it is open

[Refreshing mappings at each message](../ranks-on-nfs.md) was built, and makes ordered changes right. It cannot help here: the store makes no call, and the kernel may send the page at any time, so the keeper cannot send only
the bytes that differ, as a mount does. Stopping the job whenever another node writes a file that a parted rank has mapped would also stop programs that are now right, such as those that map their own pages of one file.
A stop for one page needs the console to know each node's pages, which was not built.

Refusing the move cannot close it either, since the ranks may open and map the file only after they have been parted, as they do in the script. A tie would have to hold the `mmap` or the write until the ranks are together again. That was not tried.
