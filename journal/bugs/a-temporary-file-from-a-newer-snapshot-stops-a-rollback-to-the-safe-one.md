# A temporary file from a newer snapshot's image stops a rollback to the safe one

- Status: fixed
- Test: `tests/bugs/files/temporary/a-temporary-file-from-a-newer-snapshot-stops-a-rollback-to-the-safe-one`
- Found by: a tester (a model)
- Kind: a job that is stopped for no cause
- Trigger: a power cut, or the loss of the snapshot in memory, while ranks are restored from it
- Promise: Only another process's change of an input stops a rollback.
- Shows: status 75 and "another process has made, changed or removed /tmp/...". Each node that has the file refuses every rank, after `resume` too
- Cause: the rank had found the name absent after the safe snapshot, and then made the file. A restore puts it back as *placed*, and it is the job's own again only once the rank runs. The check of answers took a placed file for a stranger's
- Fix: a placed file that this rollback undoes counts as absent
- See also: [the design](../snapshot-levels.md)
