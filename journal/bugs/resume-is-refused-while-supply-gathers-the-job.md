# `resume` is refused while `supply` gathers the job

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-is-refused-while-supply-gathers-the-job`
- Rank: 3 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `resume JOB` runs a shelved job on, as `status` advises (the old manual's `recovery.md`).
- Shows: A job that has grown loses its `run`. While `supply` fetches the images, `resume j --wait 120` exits with 1 at once: "its `run` or another `resume` holds" the handover, "end that first". There is neither. Nothing is lost, and a later try succeeds. A requeued Slurm job gives up in the same way after two minutes (read).
- Cause: `supply` holds `Handover::lock` for the whole gathering. `ShelvedJob::gather_within` does not try again if all holders are up, and `gather`, in `crates/tools/cli/src/batch.rs`, only for `AGENTS_TIME_MAX`.
- Repeats: also with a build from before e7137394, and the control is right. That commit has widened it, since `supply` used to crash at its first try. With the cloud cut off, each of its tries now holds the lock for 18 s and bars `resume --snapshot` too.
- Fix: Commands that gather a job take turns, by a lock on the journal's directory, for up to an hour. The second then finds the job gathered, or tries itself. A live `run` holds only the handover, so it is still refused at once. On NFS a directory's lock reaches only its own machine, so a `resume` on another is still refused while `supply` gathers.
  The bug had also failed `supply-switches-off-the-machines-that-keep-a-shelved-job` once, under load. A file of its own for the lock would reach further, but every way of clearing a journal would have had to learn of it.
