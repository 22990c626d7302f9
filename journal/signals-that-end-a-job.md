# Signals that end a job

A death by a signal that came through `run` counted as the user's word, and dropped the snapshot. A tester (a model) lost one job to a terminal's hang-up, and another to one Ctrl-C during `resume`.
The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Keep the job after `SIGHUP` alone | A login node's shutdown sends `SIGTERM`, and `run` cannot tell who sent it |
| Keep it after any failure that follows a signal | A model that saves at `SIGTERM` and exits with 99 would be gathered after each segment, and `resume` would undo what it saved |
| **Keep it if a rank died of the signal, aborted after a request to end, or failed after a hang-up** | Chosen. The status stays the rank's |

A replay repeats the signals since its snapshot, so the kept job would die again. Images count the signals behind them, so the fatal ones keep their places, with the number 0.

The cost: after one Ctrl-C, `run` gathers a protected job's snapshot before it exits. That takes the time and room of a `suspend`.
