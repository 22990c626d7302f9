# A home rank lists the marker of a node that shares its file server

- Status: open
- Test: `tests/bugs/files/served/a-home-rank-lists-the-marker-of-a-node-that-shares-its-file-server`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a rank uses `inotify`, or [a listing that passes the library by](nftw-finds-a-detached-jobs-hidden-directory.md), while a node that has its directory from a file server joins the job)
- Promise: a rank finds what it would in an undisturbed run
- Shows: `.causeway-job-marker-` and 16 random characters, for one round trip between that node and the console. The script stands in for a file server with a node that has another boot id.
- Cause: [the marker](a-home-rank-lists-the-file-by-which-a-new-node-knows-its-directory.md), which such a node still needs.
- Found by: a fixer (a model)
- Regression: no. 3256a69 has it.

## Why it is open

The marker is [hidden from ordinary listings](ls-at-home-prints-the-marker-of-a-node-that-has-its-directory.md). The script sees it through `inotify`, whose events come straight from the kernel.

Comparing inodes ended the marker for other nodes, but not for these. A volume's clone has the same inode numbers and times, and a node that took it for home's would write results where nobody looks.
Only something new proves that two hosts have one directory. NFS 3 has no extended attributes, and a directory's times are as visible as a name. Neither was tried.

## A lock in place of a name

A record lock at a random offset is new, has no name, and shows on another NFS client. It was considered and not built. NFS keeps a directory's locks on the client, so it needs one of the job's regular files, and a new
job may have none. A rank that locks that whole file meanwhile, as HDF5 and SQLite's users do, would be refused or wait, which is a worse difference than an event. To open the file is an event for `inotify` too.

A refusal would mean that no node with another kernel uses its own mount of home's directory, since `inotify_init` says nothing of what will be watched. Every home node of a real cluster would then send its files
through the console.
