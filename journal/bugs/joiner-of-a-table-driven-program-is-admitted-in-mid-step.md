# A joiner is admitted in mid-step if one call stands for both of a step's barriers, and stays out of step for good

- Status: open
- Test: `tests/bugs/messages/joiner-of-a-table-driven-program-is-admitted-in-mid-step`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a loop that runs a table of phases, and asks for the size after each barrier)
- Promise: E8 (docs/elastic.md excuses it)
- Shows: expected 600 cells in each step, or the join refused. Got "summed 400 of 600" in every later step, and status 0. The same steps with two calls written out are right.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/sites.rs, `admits`, sees one site that is always heeded (read).
- The tester's idea for a fix: also compare the sites of the MPI calls that follow each visit, and refuse a site whose visits differ; or admit only programs that say where their step begins.
- Found by: the known tester (a model)

## Why it is open

Both barriers of this program have one stack, and are followed by the same MPI calls from the same stacks with the same arguments. Only the values summed differ.
So the library sees exactly what it sees of a correct loop with one barrier a step, and the tester's comparison of later calls cannot tell them apart.
The only fix is to refuse every join unless the program says where its step begins, which would end joins for unmodified programs. `causeway_pending` is that word, for programs that can give it.

A second look found no way either. Change one word of `phases.c`, so that both phases compute and sum, and every barrier begins a step. The library then sees the same calls, stacks, counts and
types, and the join is right. Any rule that refuses the one program refuses the other, unless it reads the program's data or its machine code.
