# The other name of a mapped file

A rank maps a file as shared and closes it, and the file loses its name. If it has another in the job's directories, the mapping must go on showing it after a move. Only a search finds that name.
Each file had its own walk, by the rank, and in a cloud each directory cost round trips.

| Option | Outcome |
|---|---|
| The rank walks to the end, 2 s at each try | Right, but with 400 directories at 60 ms [an everyday replacement kept a rank in its cloud](bugs/a-replaced-mapped-input-with-another-link-keeps-a-rank-in-its-cloud.md) |
| It gives up after 2 s if the old name is taken again, or was temporary | Quick, but [silently froze a mapping](bugs/a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories.md) |
| Home walks while the request waits | Not built. A mount's requests run in order, so a large tree would hold all of that node's file calls |
| Home keeps each file's answer | Not built. A file may come back from an archive, and a kept "none" would then be wrong |
| **Home walks in a thread, and the mount asks again** | Chosen |

`Request::FindName` enters a question, and gives an empty answer until a walk that began after it has ended. One walk serves all questions that wait, of all ranks and nodes. Each answer is given once, to the thread that asked.
A file with no link, or one that was only renamed, needs no walk.

A rank that reaches the directory directly still walks itself, now once for all files of a disk. With a walk for each file, 200 removed inputs and 20,000 directories [refused three drains in a row](bugs/removed-mapped-inputs-keep-a-home-rank-from-being-drained.md).

An error from the mount now refuses the copy, where it used to count as "no name". The answer's form is unchanged, so the library of a kept job understands it, though that still gives up as before.

**The price:** a rank that walks itself cannot tell a replaced file from a linked one. In a tree that takes over 2 s, its moves and snapshots are refused until the walk has ended, and that goes on only during tries. Each rank has its own.

## A name that moves

A name that was moved, during a walk, into a directory that had been searched [was missed](bugs/a-shared-mapping-is-frozen-if-its-other-name-is-moved-during-the-search.md).

| Option | Outcome |
|---|---|
| Count the file's links | It would be sure, and home does it first for a mount. A rank has only the mapping, and `map_files` is root's |
| Repeat until no directory changes in a whole pass | Not built. A job that writes output would never have such a pass |
| Watch each searched directory with `inotify` | Not built. A user has few watches, and they miss other NFS clients |
| **Repeat until a pass finds no new busy directory** | Chosen, for the rank's walk and home's |

A name escapes a pass only by leaving a directory before that is listed, which gives the directory a `ctime` after the pass began. It is then *busy*, and is listed at the very start of each later pass.
A quiet tree still takes one pass. The bug's script had four refusals and then a right move (one run).

A name could still escape by moving twice: once during a pass, and again out of a busy directory in the next one's first moments, before that is listed. A file server whose clock is behind hides the changes of that first span too.
