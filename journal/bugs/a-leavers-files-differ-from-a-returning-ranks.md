# A leaver's files differ from those of a rank that returns

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-files-differ-from-a-returning-ranks`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: testers (models), as the other bugs of its group

This is the sweep that keeps its group closed. It showed that the first fix hung a leaver with two handlers that call mpi4py's `allgather`, whose lock the first left held. mpi4py now gets the error, and raises it.
