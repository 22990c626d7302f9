# A library under home's files keeps ranks from a cloud

- Status: fixed
- Test: `tests/bugs/moves/a-library-under-home-keeps-ranks-from-a-cloud`
- Found by: a tester (a model)
- Promise: hosts whose temporary directories are `noexec` work.
- Shows: The agent there installs the library in `~/.cache`. The job runs, but a move to a cloud is refused, since ranks there see home's files at that path.

The target could not install its own copy there, and need not: a cloud's view shows home's code. It now asks the view for the library, and refuses only if the console's host lacks it.
That alone failed, since the agent's directory is private and the view shows only public code. So the console also offers the directory that the library's fingerprint names.
