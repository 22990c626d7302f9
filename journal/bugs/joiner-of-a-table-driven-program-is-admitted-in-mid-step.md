# A joiner is admitted in mid-step if one call stands for both of a step's barriers, and stays out of step for good

- Status: fixed
- Test: `tests/bugs/mpi/elastic/joiner-of-a-table-driven-program-is-admitted-in-mid-step`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a loop that runs a table of phases, and asks for the size after each barrier)
- Promise: E8 (the old manual's `elastic.md` excuses it)
- Shows: expected 600 cells in each step, or the join refused. Got "summed 400 of 600" in every later step, and status 0. The same steps with two calls written out are right.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- Fix: Joins and leaves are refused until the user has [said where a step begins](../late-errors-and-steps.md#no-guess-at-where-a-step-begins).
- The tester's cause: crates/library/mpi/src/elastic/sites.rs, `admits`, sees one site that is always heeded (read).
- The tester's idea for a fix: also compare the sites of the MPI calls that follow each visit, and refuse a site whose visits differ; or admit only programs that say where their step begins.
- Found by: the known tester (a model)

## Why no guess can see it

Both barriers of this program have one stack, and are followed by the same MPI calls from the same stacks with the same arguments. Only the values summed differ.
So the library sees exactly what it sees of a correct loop with one barrier a step, and the tester's comparison of later calls cannot tell them apart.
The only fix is to refuse every join unless the program says where its step begins, which would end joins for unmodified programs. `causeway_pending` is that word, for programs that can give it.

A second look found no way either. Change one word of `phases.c`, so that both phases compute and sum, and every barrier begins a step. The library then sees the same calls, stacks, counts and
types, and the join is right. Any rule that refuses the one program refuses the other, unless it reads the program's data or its machine code.

## Why no rule can close it

Two things are asked: that the world changes only where a step begins, and that a program which follows the released manual can be joined. They conflict, even for a library that reads the program's memory and machine code.
Take one program whose rank 0 reads each next phase from a pipe and broadcasts it:

| Phase | Does |
|---|---|
| `b` | `MPI_Barrier`, and then asks for its rank and size |
| `c` | `first = 600 * rank / size` |
| `s` | Sums `600 * (rank + 1) / size - first` over the world |

1. Fed `csb` again and again, it is the manual's loop, with one barrier a step. So a join must be admitted at some barrier, say the nth.
2. Feed a second run the same up to that barrier, and then `s`. Its step is `csbs`, and the nth barrier lies in the middle.
3. At the nth barrier the two runs have the same code, memory and history, since the next letter has not been written. Whatever admits the one admits the other.

This was run, with two ranks and one joiner that was admitted at the fifth barrier. The first run then summed 600, and the second 900.

| Also considered | Why it fails |
|---|---|
| Admit only at every 12th or 60th visit, which is the head of most short tables | It passes this script, but not a table with seven barriers, and every join waits that many steps |
| Compare the caller's registers and frame with the joiner's | They differ in every right program too, by its step counter |
| Look for a period in the values that are sent | Right programs have periods as well, such as output at every tenth step |

So the choice is between this wrong answer and refusing every join of a program that has not said where its step begins. The released manual makes that choice: a program that asks for its size after each barrier
"must be ready for a change at each". The script's program is not, and `causeway_pending` serves it.

## A second opinion

A reviewer (a model) who had not written the code agrees. MPI has no notion of a step, each collective call still lies in one epoch, and the only safe rule would refuse every plain join.

## How it ended

The user gives the missing number: with `--elastic=N` a step begins at the first world barrier and at every Nth after it. Plain `--elastic` at first said that N is 1, so this program still went wrong with it.
Only a mandatory N would do more, and that breaks every released command line.

| Counting | Verdict |
|---|---|
| Visits to each call site | Wrong for a step of three barriers of which two share a call: every third visit to that call is a mid-step one half of the time |
| All world barriers, alone | A set-up barrier shifts the count, and ranks would leave in mid-step |
| All world barriers, and the one that the count picks must be the first one's call or its peeled copy | Chosen. A set-up barrier or a wrong N is mostly refused, with the reason |

The script was then given `--elastic=2`, and so passed with the bug still there. N has since become mandatory. The script runs both ways: with no count each resize must be refused, and with it each must be done.
