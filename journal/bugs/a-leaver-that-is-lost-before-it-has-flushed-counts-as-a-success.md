# A leaver whose node is lost before it has flushed its files counts as a success

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-that-is-lost-before-it-has-flushed-counts-as-a-success`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: A leave that is done has left no unwritten file, and a leaver's streams are flushed. `run` names any node on which writes may be missing, and then gives 1.
- Shows: The node is lost during the leaver's exit handler. Its results are gone, the survivor gets no error, `leave` says done and `free to switch off`, and the job gives 0. Standard error says that the job goes on.
- Cause: `bury` in membership/src/event.rs forgives any outside death in a running elastic job. A dismissed member's makes no epoch, so the program cannot learn of it (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: `bury` forgives no dismissed member. The others run on, and the job fails at its end, naming that member. `leave` still says done, since the world has changed.
