# A job that has lost its `run` takes a minute longer to close if a moved rank has a temporary file, and `resume` fails meanwhile

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-temporary-file-delays-the-end-of-a-job-that-lost-its-run`
- Rank: 3 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Promise: The old manual's `commands.md`: "A job whose `run` is gone for 30 s ends".
- Shows: It closes after 89 s, and until then `resume` gives 1. In a random trial some resumed jobs took over 90 s, and `status` said that their ranks had not exited.
- Cause: The agent asks the dead console for outdated names, and then tells it where the files are kept. Each waits `ANSWER_TIME_MAX`, 30 s, in job/temporary/deliveries.rs (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. It shows on 953f10fe too.
- Fix: An agent waits for no answer from a console that the log has given up. The files stay on the node, as they did after the waits. The script takes 31 s, and took 92.
