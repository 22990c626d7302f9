# A restored rank overwrites an edit of its temporary file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-restored-rank-overwrites-an-edit-of-its-temporary-file`
- Kind: lost data, status 0
- Found by: a model, while it checked another fix
- Shows: a script appends to a rank's file in `/tmp` while the job is suspended. Resumed on the same node, the rank puts its image's version there, and the line is gone. By the code, a rollback to a snapshot that was taken on the first node does the same.
- An idea for a fix: before an image's file replaces one, compare that one's time of change with the rank's last write or stop, and set it aside or refuse if it is later.

## The fix

The kind was wider: a rollback's removal of later files, a move back and the delivery at a host's end could each destroy an edit too.
`tests/bugs/files/temporary/a-rollback-destroys-an-edit-of-a-temporary-file` has six such edits, and four files that only the rank writes.

| Option | Verdict |
|---|---|
| Compare the time of change with the rank's last write | A guess. It misses an edit that the rank's next write follows, and no keeper sees a store to a mapping |
| Compare it with the end of the node's ranks | Exact for a kept job, so a node now refuses that job's ranks, unless the file is a `--feed` |
| Set aside whatever is not a version that the rank has had | Chosen. It costs a hard link, and is the rule for served files |

A file that was set aside goes once the job has written its bytes again. A scratch file has those bytes only for one step of the replay, so the keeper compares before each change to the name.
It remembers how far the two agreed, so a comparison that gets no further reads 16 KiB. What is left when the node's ranks end stays, and `run` says where.

The first version linked every file, so one that kept another name showed a link too many. Such a file is now copied.

The price: the disk holds both versions until the replay has caught up. And a file that the job changes through a mapping, makes under a random name, or writes again on another node stays once for each rollback, though nobody edited it.
A host's own instance is not set aside, since no other process has a path to it.
