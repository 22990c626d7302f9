# Undone bytes, and the limits of undoing

## The problem

A rollback set aside what it undid, and deleted that when the job succeeded, unless it had seen a reason for doubt. So every undetected outside edit was also a loss of data.
The manual listed further cases in which a rollback could give another result with no word.

## Nothing is destroyed

Success does not show that a replay wrote the same bytes. So a copy goes only when the file has those bytes again, and the switch for keeping is gone. The price is that most real jobs
leave a directory after a rollback: a timed log differs, and a restart file may be overwritten again before anybody has compared it. Five of the sixteen lab tests of undoing left one.

## A paused node's late writes

An NFS client that wakes sends the pages that it had taken, and no check can stop that. So the names of its files go to copies, as they did for its mappings.

| Option | Verdict |
|---|---|
| Copy every changed file once any writer is lost | Right, but copies all ranks' history files for one node's loss |
| Copy the files in the lost writer's ledger | The ledger's own lines may be among the unsent pages |
| The same, and sync the ledger when a writer first changes a file in an interval | Chosen. It costs a round trip to the file server for each such file. That was not measured |

## A paused console's late renames

A console checked its tenure before each change, and a pause can come between any check and its call. Only the file server can close that gap.

| Option | Verdict |
|---|---|
| Reach each name through a symbolic link that the successor removes | Covers every call and disk, but an NFS client resolves the link from its cache |
| A directory beside each name | Changes the times and listings that are being restored, and triples the calls |
| Stop the job if a rollback was left half done | The late call still comes, and a console's death in a rollback would end the job |
| Move and link each file through one directory in the store, which the successor removes first | Chosen. It doubles a rollback's renames |

## Checksums of the job's bytes

Only a time stamp showed another process's write over bytes that the job had written since the snapshot. On a network disk the job's next write hid it, and on any disk so did the time until a call was seen to
have returned. Now the keeper sums each write's buffer before the call runs, the file server sums what a cloud sends, and a rollback reads those bytes back before it changes anything.

| Option | Verdict |
|---|---|
| Ask the server for a stamp after each write | That sends the bytes, so every write would be synchronous |
| Sum the file after the call | Needs no care for failed calls, and covers copies. But it takes an edit in the next 50 ms to 2 s for the job's, and opens the file for each write |
| A hash for each write | A line for each call, and a rewritten header spoils the hash of the write that first held it |
| One linear sum for each file, of new bytes less old | Needs no order among writers. But each write below the file's end must read first, also into a hole, and a stale cache gives a false stop |
| A linear sum for each writer and MiB, with the ranges that it covers | Chosen: a CRC-32 from `crc32fast`. A writer reads only bytes of its own that it overwrites in part. 128 bytes of ledger for each MiB |

Only the last was built. Seccomp shows no result, so a write counts if the file's size shows it, or its thread has gone on. Otherwise its range is unknown, as is that of a mapping or a copy.
Writers have no order, so where two overlap, neither's sum of that MiB is checked. A write that fails inside a file, and is not repeated, gives a needless stop.

The plan was to delete the time stamps. They stay, since they see what no sum can: an edit that the job has since read and overwritten, and one in unknown bytes. They also cost no reading,
so the console's audit finds them within seconds and takes a new snapshot. A sum is checked only at the loss.

| A watched write to ext4's cache | Before, in three runs | With checksums |
|---|---|---|
| 4 KiB | 45, 50 and 51 µs | 56, 59 and 71 µs |
| 1 MiB | 241, 290 and 279 µs | 333, 419 and 397 µs |

That is a debug build at a load of 100, with old and new in turn: about 9 GB/s for each rank, so 0.1 s for each GB that it writes. A rollback also reads all that it undoes, which was not timed.

## Every byte explained

Those sums left out all that had no order or no known outcome: copies, mappings, shared logs, ranges that ranks overwrite in turn, open calls, and a lost node's files on a network disk.
An edit there was undone without a stop. So the question was turned round. A rollback no longer looks for a sum that fails; it needs a reason for each byte, and stops if one has none.

| Option | Verdict |
|---|---|
| Keep the sums, and stop wherever they are missing | Ends an ordinary job at most losses: some call is open, or some log is shared |
| Add a sum that ignores the place for appends, and sums of new less old for overwrites | Three mechanisms. Ranks that all write one file at once, a killed call and unsent pages are still left |
| Read back after each call | Takes an edit in the next 50 ms to 2 s for the job's. Kept only for bytes that cannot be seen beforehand: from a pipe or `/proc`, `fallocate`, and a clone of a range |
| Log all bytes before each call | Needs no order or outcome, but doubles the job's writing |
| Log a CRC-32 for each aligned KiB, and the bytes at a write's two ends | Chosen. It replaced the sums, their merging, the ledger's overwritten ranges, and the comparison of saved blocks |

- A KiB lies within a page, so a killed call or an NFS client that sent only some pages leaves whole ones.
- A write that covers part of a KiB first logs what that holds. If this has an earlier write's checksum, it gives that write's bytes.
- An append may land elsewhere than its writer thought. The console follows the pieces through the file by length and checksum.
- A copy's source is read before the call. A cloud rank's stores to a mapping come to the console as runs of bytes.
- A call that is known to have landed rules out the old bytes and its own writer's earlier ones. Between writers there is no order. So an edit that only puts back bytes which another of the job's calls
  could have left there, or swaps a shared log's line for another of its lines, is seen only by its time stamp.

**A home rank's stores to a mapping take the safe side.** Time stamps, `inotify` and `fanotify` do not show another process's stores, so even a local disk gives no proof. `--feed` lifts the stop.
It is the option that already says that a path's changes shall not hold a rollback up.

**On a network disk the trail is synced every 50 ms, not before each write,** which would make every write wait for the server. A node that dies within that time of a `close` or `fsync` can leave bytes with no record.
The job is then kept, and `run` names `--feed`. That was not tried on NFS.

The cost is 0.4% of the bytes written and up to 2 KiB a call, so a file of small writes is held twice until the oldest needed snapshot is newer. A merge only links the trails, and a rollback reads them all into memory.
Neither that nor a write's added time was measured.

## The manual's limits

Those about inputs and old kernels have pages of their own.

| The limit was | What became of it | Checked by |
|---|---|---|
| The times of links and special files are not taken back | Fixed | A test of the crate |
| Nor is a directory's, if it is large, another user's, or another process has changed its names | **Left.** A rank can see a later time. An older one would hide the other process's names from caches, and to rule that out in a large directory every writer would list it | |
| A removed directory comes back with a new inode number | **Left**, as [an open bug](bugs/rollback-leaves-directory-times-inode-numbers-and-link-owners.md). Outside the job's directories it is a stop | |
| Another process's write is undone unnoticed, if it falls on the job's new bytes during the job's own write | Now a stop, by [checksum](#checksums-of-the-jobs-bytes). Bytes that had none are now [explained, or a stop](#every-byte-explained) | A test of the crate |
| On NFS the same at any later time, and after the loss of any home node for any write; `run` only warned | Now a stop: a writer asks for its stamp after a second's rest, which sends its bytes, so a later stamp is another's. A lost node's ledger names each older file that it has changed, and so casts no doubt on the rest. Checksums find a write in a file that the job writes every second, or between two ranks' writes. In a lost home node's files, each page may be sent or not | A test of the crate. Not tried on NFS, where a server that stamps late would bring needless stops |
| An NFS client keeps undone pages while another user's process has the file open for writing | Fixed: every changed file that another user may write is opened, and its pages dropped. **Left** for root's processes on a private file | Not tried on NFS |
| A user's quota does not show as a lack of room | [Fixed on local disks](bugs/the-journal-takes-the-quota-that-the-jobs-files-need.md). **Left** on NFS and Lustre, which each need a call of their own to ask | A script, on Debian's kernel |
| A paused home node's unsent writes | Fixed | A test of the crate, with an unsealed ledger. Not tried on NFS |
| A lock that only a mapping keeps is not waited for | Fixed: a claim lasts while its file is mapped. If its descriptor was closed before the first snapshot, that snapshot is refused, as a try with `flock` showed. **Left** for code and the system's files | A test of the crate |
| A paused console's one late call | Fixed for removing, moving and linking. **Left**: making an empty directory or putting a renamed one back, a mode or a time, a name on a disk that has none of the job's directories, and the notice that begins a rollback | A test of the crate |
| A renamed directory costs a record for each name in it | Only a cost | |

## Swapped lines

Two writers appended a line each, and another process then swapped the lines in place. Its time stamp refused the rollback. With that set back by `touch -r`, the rollback ran, and the swapped file was kept among the undone.
Checksums cannot tell, since racing appends land in either order. The time of change could, but an archiver's `chmod` or `ln` moves that too. It was left as [an open bug](bugs/a-rollback-undoes-a-sorting-of-a-shared-log-that-keeps-its-time.md).

## Limits that were weighed again

Only [the second](bugs/a-replay-reads-a-changed-table-among-its-nodes-libraries.md#what-was-tried) was built and run.

| Limit | Option | Against it |
|---|---|---|
| A directory's times are no input | Make them one | A `stat` does not say which field its caller wants. `mkdir -p` and `isdir` make that call, so an archiver would stop an ordinary job |
| `/etc` and a node's libraries are no inputs | Make them inputs | Every command reads `ld.so.cache` and many read `passwd`. Those differ between nodes, and change as a site is kept up |
| A replaced console's late `mkdir` | Make the directory in the passage, and rename it | It would inherit the store's group, access list and striping, and not its parent's |
