# `resume` does not ask a holder that was away as its job ended, though that has the last copy

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-passes-over-a-holder-that-was-away-as-the-job-ended`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a fixer (a model)
- Promise: Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: A holder with no rank is paused while the job loses its `run`. It returns, and the rank's own node does not. `resume` says that it cannot get the image.
- Cause: The log struck the silent node from the holders, and `resume` asked only those that were left.
- Fix: It also asks the holders that the console last knew of.
- Wrong guess: that the holder drops its images, as it once did. It shelves them.
- Not taken: asking every node that the job has had. A log that was set back uses its snapshots' numbers again, so such a node may have other images under the same name.

The script still failed once under load. By reading, the console had been killed before it stored the snapshot as safe, and an unsafe one names only its first holder as a supplier. All of its holders are asked now.
