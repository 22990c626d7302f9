# A Python leaver's task that waits for a monitor fails the job

- Status: open
- Test: `tests/bugs/clients/a-python-leavers-task-that-waits-for-a-monitor-fails-the-job`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Shows: A task of an executor waits for a command that only the program's last lines would end. The leave takes 65 s, and the job then fails.
- Cause: A leaver now waits for its executors' tasks, [lest it drop their output](a-cut-makes-a-python-leaver-drop-its-writers-queue.md), and names any that it gives up. It cannot tell this task from one that owes a file. Before that fix the job gave 0.
- No fix has been tried.
