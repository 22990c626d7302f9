# A job that runs on by itself stays in a cloud without its end or budget

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-job-that-runs-on-by-itself-stays-in-a-cloud-without-its-bound`
- Found by: a tester (a model)
- Promise: The old manual's `budgets.md`: with `--until` the job is home, and its machines are stopped, by then.
- Cause: Ranks returned to a cloud that `run` had named, and the bounds had ended with the old job.
- Fix: If the last burst had an end or a budget, all ranks come home.
