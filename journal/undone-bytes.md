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

## The manual's limits

Those about inputs and old kernels have pages of their own.

| The limit was | What became of it | Checked by |
|---|---|---|
| The times of links and special files are not taken back | Fixed | A test of the crate |
| Nor is a directory's, if it is large, another user's, or another process has changed its names | **Left.** A rank can see a later time. An older one would hide the other process's names from caches, and to rule that out in a large directory every writer would list it | |
| A removed directory comes back with a new inode number | **Left**, as [an open bug](bugs/rollback-leaves-directory-times-inode-numbers-and-link-owners.md). Outside the job's directories it is a stop | |
| Another process's write is undone unnoticed, if it falls on the job's new bytes during the job's own write | Still undone, but kept, and `run` prints where. The result is that of a job that was paused, and wrote those bytes after the other. **No stop** | A test of the crate |
| On NFS the same at any later time, and after the loss of any home node for any write; `run` only warned | Now a stop: a writer asks for its stamp after a second's rest, which sends its bytes, so a later stamp is another's. A lost node's ledger names each older file that it has changed, and so casts no doubt on the rest. **Left**, with a warning: files that a lost home node had changed or that are new since the snapshot, where a stop would end the job at most such losses. **Left**, unseen: a write over the job's new bytes in a file that the job writes every second, or between two ranks' writes | A test of the crate. Not tried on NFS, where a server that stamps late would bring needless stops |
| An NFS client keeps undone pages while another user's process has the file open for writing | Fixed: every changed file that another user may write is opened, and its pages dropped. **Left** for root's processes on a private file | Not tried on NFS |
| A user's quota does not show as a lack of room | **Left.** The journal does not give way, so the job's write fails with `EDQUOT` sooner than it would have. NFS and Lustre each need a call of their own to ask | |
| A paused home node's unsent writes | Fixed | A test of the crate, with an unsealed ledger. Not tried on NFS |
| A lock that only a mapping keeps is not waited for | Fixed: a claim lasts while its file is mapped. **Left** if its descriptor was closed before the first snapshot | A test of the crate |
| A paused console's one late call | Fixed for removing, moving and linking. **Left**: making an empty directory or putting a renamed one back, a mode or a time, a name on a disk that has none of the job's directories, and the notice that begins a rollback | A test of the crate |
| A renamed directory costs a record for each name in it | Only a cost | |
