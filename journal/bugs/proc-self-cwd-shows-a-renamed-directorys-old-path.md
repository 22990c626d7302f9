# In a cloud, `/proc/self/cwd` shows a renamed directory's old path

- Status: fixed
- Test: `tests/bugs/files/served/proc-self-cwd-shows-a-renamed-directorys-old-path`
- Rank: 3 (model-labelled)
- Group: moved-ranks-view
- Found by: a fixer (a model), who tried [the limits that were left](../limits-of-served-files.md#left)
- Promise: Any change is seen within a second.
- Shows: The link gives the old path 1.5 s after a script has renamed the directory, with status 0.
- Cause: The kernel asks no file system for that link, as for `getcwd`.
- Fix: The keeper answers a `readlink` of it as it answers `getcwd`.
