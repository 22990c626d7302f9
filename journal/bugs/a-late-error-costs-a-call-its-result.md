# A late error costs a call its result

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-late-error-costs-a-call-its-result`
- Rank: 1 (model-labelled)
- Group: late-errors
- Found by: testers (models), as the other bugs of its group

This is the sweep that keeps its group closed. In C, Fortran and mpi4py it makes each kind of call while late errors wait, and counts that each is raised or printed once.
