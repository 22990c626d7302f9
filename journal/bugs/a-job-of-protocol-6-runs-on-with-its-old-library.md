# A job that 953f10fe kept runs on with that release's library

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-of-protocol-6-runs-on-with-its-old-library`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Shows: `resume` takes the job, whose ranks then lack every later fix in the library. [One cut short by `SIGTERM` succeeds](a-job-that-the-last-release-kept-succeeds-when-a-stray-sigterm-cuts-it-short.md).

## The fix

`resume` [refuses it](../keeping-a-job.md#the-directory), and names the binary in its directory. The script finishes four such jobs with that binary.
