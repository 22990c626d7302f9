# A Python leaver's task that waits for a monitor fails the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-task-that-waits-for-a-monitor-fails-the-job`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Shows: A task of an executor waits for a command that only the program's last lines would end. The leave takes 65 s, and the job then fails.
- Cause: A leaver now waits for its executors' tasks, [lest it drop their output](a-cut-makes-a-python-leaver-drop-its-writers-queue.md), and names any that it gives up. It cannot tell this task from one that owes a file. Before that fix the job gave 0.
- Fix: If the command's input is a pipe that the program still has open, the leaver first closes its streams, and then waits for the task. One that then raises an error, or does not end in 60 s, still gives 1. The script now takes 8 s.
- Left: a monitor that ends only by a signal still fails the job, as [any command that must be killed](../endings.md) does.
