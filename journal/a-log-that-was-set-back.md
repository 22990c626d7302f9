# A log that was set back

A restored log keeps its lineage, and uses terms, job ids and snapshot numbers again. No registrar can tell that its own disk is old, so each reader must notice from what it has seen.

| Reader | Evidence | It then |
|---|---|---|
| A command | The job has another token, or lacks a hash | Takes the job for forgotten |
| A command | Only an earlier term leads, for longer than a deposed leader could | Follows it, and compares its jobs |
| An agent | It has images of a snapshot that the log lacks | Shelves them |
| `resume` | The console's record has a later snapshot | Uses that |
| A registrar | A log that shares no entry with another lacks that one's jobs | Counts it as another history |

A random id for each term would show every fork. It was not built, since it adds a record to each election. So a fork in which no job differs, or whose jobs have all been forgotten, still passes between compacted logs.

A wrong guess: an agent's first sight of a job was at first read from its table of jobs, and the images were still deleted. The shelf's own table is used instead.

## Upgrades

An old job gets the format that it is read from, so a lost console shelves only from format 7 on. Seats from before format 7 get no hosts, and are hashed without them.
A log that an earlier release has already rewritten as format 7 no longer says which of its jobs are older, and keeps the statuses that it has there.
