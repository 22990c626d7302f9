# An emptied scratch directory stops a resumed rank at its link

- Status: open
- Test: `tests/bugs/files/temporary/an-emptied-scratch-directory-stops-a-resumed-rank-at-its-link`
- Rank: 2 (model-labelled)
- Group: staged-links
- Found by: a tester (a model)
- Promise: A suspended job can be resumed on other nodes.
- Shows: A rank reads the job's inputs through a staged link in `$TMPDIR`. The job is suspended, that directory is emptied as by an epilog, and the job is resumed elsewhere. It stops with status 75 at its next read, although its image has brought the link.
- Cause: `Guard::is_changed` takes a link that the first node lacks for a changed one, also if it went while the job was suspended (read).
- Repeats: 3 of 3 at 1766b86d; the control is right. It is a regression: the code before [the check of links](a-moved-rank-goes-on-following-a-staged-link-to-its-old-target.md) is right 2 of 2.

It also stops for a link in `/tmp` that the new node has with the same text. It goes on if the directory itself was removed. A staged file in the link's place stopped the job before too.
A running cloud rank stops in the same way if its first node restarts without the link, as after a reboot that clears its scratch: 3 of 3, and none of 3 before.

## Why it is open

Letting a link pass that the first node merely lacks would cure this. But a rank would then silently go on reading through a link that a script has removed on purpose, and the first node's report does not tell the two apart.
The stop names the link and keeps the job, as it does for a staged file in the same place. The fix that brought it was not undone, since the bug before it was a silent wrong answer with no fault.
