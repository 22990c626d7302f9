# A library under home's files keeps ranks from a cloud

- Status: fixed
- Test: `tests/bugs/files/served/a-library-under-home-keeps-ranks-from-a-cloud`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: hosts whose temporary directories are `noexec` work.
- Shows: The agent there installs the library in `~/.cache`. The job runs, but a move to a cloud is refused, since ranks there see home's files at that path.

It shows at 953f10fe too.

## The fix

It is [2b934b00](../work-set-aside.md)'s. The target need not install a copy, since a cloud's view shows home's code. It asks the view for the library, and refuses only if the console's host lacks it.
The agent's directory is private, so the console also offers the directory that the library's fingerprint names.
