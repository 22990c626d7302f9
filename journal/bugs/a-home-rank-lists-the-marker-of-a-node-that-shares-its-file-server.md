# A home rank lists the marker of a node that shares its file server

- Status: open
- Test: `tests/bugs/files/a-home-rank-lists-the-marker-of-a-node-that-shares-its-file-server`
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
