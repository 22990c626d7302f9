# Making or removing another conda environment ends a job

- Status: open
- Test: `tests/bugs/rollback/a-link-to-a-data-library-ends-the-job`
- Rank: 2 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Promise: the ordinary day of a real model needs no option.
- Shows: conda links its files among environments, which changes their times. For ICU's `libicudata.so`, which conda's netCDF loads, that stopped a rollback.

It shows at 953f10fe too. [2b934b00](../work-set-aside.md) has a fix, and its cause on this page.
