# PBS on `causeway batch`

[The work that was set aside](work-set-aside.md) had a script that started agents with `pbs_tmrsh` and called `run`. PBS reruns a script from its first line, after a preemption or a lost node, so it would have started a begun job anew, over its output.
All that prevents this [under Slurm](outlasting-allocations.md) is in `causeway batch`. So PBS became a second source of allocations there, and shares the record, the results and the attendant.

Neither Debian nor conda-forge has OpenPBS. The stand-ins follow its `pbs_tmrsh.c` and `req_rerun.c`, and what a model remembers of its manual: signals go by session, and `$TMPDIR` is removed. No real PBS has run this.

| Slurm has | Options | Choice |
|---|---|---|
| `scontrol requeue` | `qrerun` is refused to all but operators. A new job has another number, and a variable in `-v` would replace the script's own `-v` | `qsub -h`, then a file that links the new number to the record, then `qrls`. A successor that could run before the link is stored would start anew |
| A count of restarts, whose zero clears the record | Users set `run_count` back to release a held job, which would clear it too | The shell's pid and start time tell runs apart, and none clears the record. A reused number gets a resumption or a refusal |
| A signal before the time limit | `resources_used.walltime` lags | A timer, from the limit and the shell's start |
| A step's input, for the order to keep or clear state | A task has no input | A FIFO in the job's `$TMPDIR`, and a second task that writes to it |
| `SIGTSTP` before a pause | PBS sends `SIGSTOP` | Not solved: a pause counts as a loss |

A task that was killed leaves its agent's state in `/tmp`, where the next one finds it, with the images.
