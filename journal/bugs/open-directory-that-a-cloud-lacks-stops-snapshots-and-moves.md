# A directory that only home has stops the snapshots and moves of a cloud rank that uses it

- Status: fixed
- Test: `tests/bugs/migration/open-files/open-directory-that-a-cloud-lacks-stops-snapshots-and-moves`
- Rank: 2 (model-labelled)
- Kind: blocked shrink, and no snapshots
- Takes: an unusual case (a rank holds open, or works in, a directory outside the job's that the cloud's image lacks)
- Promise: a cloud rank finds home's directories, and can be in a snapshot and come home
- Shows: the snapshot was refused with "cannot read /usr/share/misc/tables: No such file or directory", though the rank was using that directory.
- Regression: no. 3256a69 has it.
- Found by: a tester (a model), as a lead. A fixer (a model) wrote the script.

## The fix

- Cause: The view shows home's directories, but told the agent that they were the node's own. So the source described its own namesake, or failed for want of one, and the target looked for its own.
- Fix: The view says that it is home's directory, and whether its files are served. The source then needs nothing of its own node. A rank from home may also bring a system directory to a cloud that lacks it.
- Cost: A move between clouds is not refused for a directory whose files are not served. The new node's copies are compared as they are opened, as for a whole path.
- Not kept: Counting system directories as links' targets, which would have let a rank take a lock on one away from home.
