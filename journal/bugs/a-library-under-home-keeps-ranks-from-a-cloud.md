# A library under home's files keeps ranks from a cloud

- Status: open
- Test: `tests/bugs/moves/a-library-under-home-keeps-ranks-from-a-cloud`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: hosts whose temporary directories are `noexec` work.
- Shows: The agent there installs the library in `~/.cache`. The job runs, but a move to a cloud is refused, since ranks there see home's files at that path.

It shows at 953f10fe too. [2b934b00](../work-set-aside.md) has a fix, and its cause on this page.
