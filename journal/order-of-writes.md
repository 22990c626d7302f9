# The order of writes and messages

## The problem

A `write` from a cloud returned before it was home, and a cloud read from a cache for a second. On the parallel file system where a
job begins, write, barrier, read gives the new bytes. Here it gave old ones, in every direction, with exit 0. It was documented as a limit.
Worse, a rank at home could rename a checkpoint whose tail had failed on a full disk: home refused that only to remote ranks.

Nine cases in `tests/files/programs/order.c` state the kind. Eight failed on `24a86b7`. The ninth, on names, guards the caches that came later.

## Who waits (reasoned)

The difficulty is that news travels through third parties. East-0 writes and tells east-1, which tells home.

| Option | Verdict |
|---|---|
| Every write waits for home | 60 ms a line of a log |
| A message carries its sender's last write, and waits at the receiver | No round trip for two parties. For three, east-1 must pass on east-0's number too, so an allreduce among 1,500 nodes that all keep logs carries 1,500 numbers |
| The same, but east-1's mount sends home "wait for east-0's write", and carries only its own number | One number a message. But that call is itself unconfirmed for a round trip, so a halo exchange echoes it back and forth for ever |
| One clock, and home says up to when it has everything | Needs word from every node, so one cut-off cloud stops the other's messages |
| **What leaves a node waits until that node's earlier changes are home** | Transitive by construction, and nothing is added to any frame. One round trip for a burst of writes, however many there are |

The last is release consistency, with a message as the release. The acquire is its mirror: a frame from another node puts in doubt what the
mount has cached, and the next use asks home. Ranks of one node share a mount, so their messages need neither. Both are a few loads
from one shared page (`crates/library/fence`), and nothing at all on a node without a mount.

Frames wait in a queue in the rank, each with the count of changes at its making. Pushing back on delivery would have been less code, but a frame
that is retried looks new, so a rank that writes every 10 ms would never send. Blocking in the send would hold the library's lock through a cut.

Output, spawns and a joiner's arrival go by the agent, which obeys the same fence. Input, signals and epochs count as news.

## A write that fails after it has returned

The old answer was a list of damaged files, which remote ranks could not rename. It missed home's ranks, it missed "delete the old checkpoint", and an entry outlived
its inode. No list can be complete, since the program may act on its false belief in any way. So:

- **A full disk is foreseen.** Home tells each mount how much it may have on its way: half the free space, shared among the mounts, as with Lustre's grants. Past that a write
  waits, and is short or fails as at home. A program that copes with a full disk now copes in a cloud, and the job can succeed.
- **Any other failure ends the job.** A quota, or a disk that somebody fills at once. The fence never settles, so no message or line that followed the write is seen.

## Shared mappings

The kernel writes a page back whole, so two nodes that stored to one page erased each other. The mount keeps a twin of each page that it has handed
out, and sends only the bytes that differ. Comparing by words would make fewer runs, but is wrong for neighbouring `char`s.

Stores make no call, so a rank has the mount write back and drop such pages when a frame leaves or comes. Only files with a shared mapping pay.
Two siblings came out of the tests. The kernel gave `SIGBUS` for a file that another rank had made longer, since `mmap` does not ask for the size; the library now asks.
And a store to a page that is already dirty does not change a file's times, so a version in the caches could outlive its contents; home now starts writing a block back before
it hands it out, which makes the next store fault.

That does nothing on two file systems. A tmpfs writes no page back, and maps a page writable at the first read, so its files now get no version in the caches and are read as
changing ones are. Watching them for writers with inotify would have kept the caches, but a directory that many home nodes share is never a tmpfs. An overlay accepts
`sync_file_range` and ignores it, because the pages belong to the file beneath; it does pass `fdatasync` on. The tmpfs was a documented limit. The overlay, which is any container's
root, was found only by looking for its siblings.

## A file's identity

gfortran and HDF5 know an open file by its device and inode numbers. FUSE lets a mount choose the second and not the first, and even two NFS clients at home
disagree on the device. Mounting the files at home too would fix that at the price of home's own speed. So the library stands in for the `stat` calls, and a new copy
works out rules from its directories and descriptors: one for each file system, and one for each file that was copied, such as a scratch file or the pipe of its output.

The first version failed for the working directory, whose inode number the kernel gives as 1 until it has asked the mount. The second failed for a rank that began in a cloud with two
directories: two devices there are one at home, and no rule can split them again. All mounts are now shown as one device.

The third failed for a file that a cloud had made and closed. Its number was the mount's own, since the rank had not waited for home, and only open files got a rule.

| Option (reasoned) | Verdict |
|---|---|
| Home tells every mount the first mount's number | Home's own ranks would still see the real one |
| The rank notes each provisional number that `stat` shows it | Memory must then be found inside `stat`, which signal handlers call |
| **At a freeze and on arrival, the rank reads the mount's table of numbers** | Nothing is added to `stat`. It costs 32 bytes for each file that the node has made |

The table is an extended attribute, since opening a directory for an `ioctl` would wait for home. It is needed on arrival too: the rank may be coming back to the mount that numbered its
files. Its rules hold for regular files alone, because ext4 gives a removed file's number to the next directory. `readdir` translates by the rules of the stay in which the C library
filled its buffer, which a move may have ended since.

The fourth failed when a copied file was removed, in two ways. Its rule outlived it and gave its numbers to the next file with the copy's inode, so a rule now holds a time of birth. And a file
that got the *original's* inode was shown another number only until the next move, so a copy's number is now retired for good.
