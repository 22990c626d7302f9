# Outlasting Slurm's allocations

## The problem

Testers (models) showed 14 bugs of `slurm.sbatch`. It chose between `run` and `resume` by one link, which it made after one successful `suspend` and removed before `resume` had begun. So no
link meant "never begun", and every other ending started a model from step 0 over its own output.

What Slurm does, from the manual pages of 22.05:

| Page | Says | So |
|---|---|---|
| `sbatch`, `--requeue`; `slurm.conf`, `JobRequeue` | A script is run from its beginning after a node's failure, a preemption or an administrator's word, by default | Any job may come again, with or without the manual's options |
| `slurm.conf`, `GraceTime`, `KillWait` | SIGCONT and SIGTERM, and 30 s later SIGKILL | The ranks get the signal themselves, so it is too late to suspend them |
| `scontrol`, `suspend` | SIGSTOP, and SIGCONT at the end | Agents and console fall silent together |
| `scontrol`, `requeue` | It takes finished jobs too | Causeway must not ask for it after `scancel` |

That SIGTSTP comes 2 s before the SIGSTOP is only in `slurmstepd`'s source.

## The design

The script is one line, which calls `causeway batch`. That starts the agents' steps, and the console as its child, so it outlives a console that is killed.

- **A record** for each Slurm job is synced before a console starts. It lists the script's calls, each with its job's id and console, and what to resume. It is taken back only when the registrars say that no job was made.
- **The log knows that a job is in an allocation** (`Event::Batch`). Such a job has snapshots from its start, is shelved if its ranks die after SIGTERM, and does not get that signal again in its replay.
- **A pause is in the log too.** Meanwhile neither the job's nodes nor its console are given up. A loss ends the pause, since Slurm can end a paused job without letting it speak.
- **Images leave the nodes before the agents end.** If that fails, the agent's state stays, and the node's next agent takes it over.

## Options

| Option | Why not |
|---|---|
| Refuse whenever `SLURM_RESTART_COUNT` is set and nothing is kept | A node that fails to boot raises it before the script has ever run |
| Suspend at SIGTERM | The ranks have it already. Holding it back from them would take a model's last checkpoint away |
| Store all piped input before the job starts | A pipe that never ends would never start. So the repeat is read past, and compared with what the job has saved. Bytes before that are only counted |
| Wait for any job whose nodes and console fall silent together | A power cut looks the same |
| Log SIGTSTP and SIGCONT as the job's signals, with no new event | A rollback repeats those |
| Never run a finished program again | Scripts that queue themselves again rely on it, for models that go on from their own restart files. Only a call with the very arguments of one that needed `resume`, and that the script has never repeated, is refused |
| Match calls by `--name`, in their order | Tried. A script that skips its finished months was told that the unfinished one had succeeded |

## Wrong guesses

Agents ended with their last job after Slurm's SIGTERM, which is just when its images must be fetched. Starting them with all six of the ranks' signals ignored ended them at once: an agent
takes an empty set of signals for the end of its stream. They now ignore four.

## What it costs

- A job under `slurm.sbatch` takes snapshots at home too, which take time, and room on its nodes. This was not measured anew. `--snapshots off` avoids it; a job that is then preempted is refused.
- Calls with the same directory and arguments cannot be told apart. The first resumes the unfinished one, even if the script is repeating a finished one.
- A record of about 1 kB stays for each Slurm job, since a call cannot know that it is its script's last.
- A job that Slurm cancels in a pause keeps its name until `causeway cancel`, until a node of it gets a new agent, or for 7 days.
- If Slurm kills the agents before the images are gathered, the job goes on only on enough of the same nodes, and only if their `$TMPDIR` has lasted. Elsewhere it is refused.

## The test

`tests/bugs/sites/slurm/a-job-is-lost-at-some-stage-of-an-allocation` meets four endings at four stages each, on a real Slurm whose jobs run without root. Not tried: cgroups, `GraceTime`, and a pause during a burst.
