# A link in a dot directory of `$HOME` fails the job, though the cloud node has an equal copy

- Status: fixed
- Test: `tests/bugs/files/temporary/a-link-to-an-equal-private-file-fails-the-job`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: The old manual's `paths.md` lets a rank use a file that is not served if its node has an equal copy.
- Shows: a moved rank's wrapper ran `python3` from `~/.pyenv`, where that is a link to `python3.11`. The job ended with status 1 and "a remote rank has a different file at this path", though link and target were the same on both hosts. Under the target's own name the program runs. `stat`, `access` and `readlink` of the link fail the job too. A link in a private directory outside `$HOME` works.
- Repeats: 3 of 3 runs at 3df8a209; the control is right. The release c8f2eab9 has it too.
- Cause: home withholds a private link's text. The node then offered the contents of its own link's target, which home compared with the link itself
- Fix: the node offers its link's text. As with a file's contents, a wrong guess fails the job
