# A job whose `run` is lost never ends, and cannot be resumed, if an agent has restarted

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-job-whose-run-is-lost-never-ends-if-an-agent-has-restarted`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: A lost `run` shelves the job; one that returns resumes it, unless its input is an open pipe. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them. Once any fault ends, the job goes on and can be resized.
- Shows: `run` dies, and a moved rank's agent restarts after the last snapshot. The job stays `ending` and holds its nodes, though no rank lives. `resume` says "the job has not ended", and `cancel --force` does not close it.
- The tester's cause: crates/daemons/agent/src/job/temporary/deliveries.rs:135 awaits `setting()`. A restarted agent must fetch that from the console, with no time-out, and reports unwritten files meanwhile (read).
- The tester's remedy: let every wait in `Scope::with_console` end once the log has given the console up.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says, by reading.
- Fix: The wait for a job's setting ends once the log has given its console up. The script was right before that, after the rewrite of temporary files' delivery.
