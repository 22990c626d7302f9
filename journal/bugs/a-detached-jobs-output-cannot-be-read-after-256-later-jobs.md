# A detached job's output cannot be read once 256 later jobs have ended

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-detached-jobs-output-cannot-be-read-after-256-later-jobs`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: plain use (a busy cluster, or one sweep of short jobs: the script's 256 take 12 s)
- Promise: O6 (the old manual's `detached.md`: `attach` works "any number of times and also after the job's end"; "The output stays after the job, until you delete it"). X55 lets the registrars forget the job, but says nothing of its output
- Shows: `attach ocean` gives the output, and after 256 other jobs it says `no job is named "ocean"`. The output is still in `.causeway-job-*/transcript-0`, in a binary format that no command reads, under a random name. Expected some way to it. Large jobs fill the 4 MiB sooner, and emptying the registrars' disks, as the old manual's `epochs.md` advises for a new set, has the same effect (both read).
- Repeats: 3 of 3 runs; the control (250 jobs) is right in 2 of 2.
- The tester's cause: crates/tools/cli/src/run/detach.rs:153 finds the transcript only through the registrars' record of the job (read).
- The tester's idea for a fix: store the job's name and id in the spool, and let `attach` fall back to the newest finished spool of that name in the working directory, or take a spool's path. The transcript already ends with the status.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: only the registrars knew where the output was.
- Fix: the job's hidden directory holds its name. For a job that the registrars do not know, `attach` takes the latest ended one of that name in the working directory, or that directory's path.
