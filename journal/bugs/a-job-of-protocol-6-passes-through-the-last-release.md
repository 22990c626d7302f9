# A job that 953f10fe began passes for 6ecf0dcb's, once that has kept it again

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-of-protocol-6-passes-through-the-last-release`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Shows: The job escapes [the refusal of protocol 6](a-job-of-protocol-6-runs-on-with-its-old-library.md), with the old library. Its rank was cut short by `SIGTERM`, and it gave 0. A job that began under 6ecf0dcb failed, as it should (one run each).
- Fix: [The library that its images map](../keeping-a-job.md#the-directory) is examined.
