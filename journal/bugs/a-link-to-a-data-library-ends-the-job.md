# Making or removing another conda environment ends a job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-link-to-a-data-library-ends-the-job`
- Rank: 2 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Promise: the ordinary day of a real model needs no option.
- Shows: conda links its files among environments, which changes their times. For ICU's `libicudata.so`, which conda's netCDF loads, that stopped a rollback.

It shows at 953f10fe too.

## The fix

A mapped file counted as an input unless some of it was executable, and that library has only tables. A private mapping of a file with a library's name now counts as code. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
