# A leave cuts short the first step of a loop that ends with its barrier

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-cuts-short-the-first-step-of-a-loop-that-ends-with-its-barrier`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: A leaver exits where a step begins, which is the first world barrier after which the program has asked for its size. Only a program that never asks goes by the first barrier that comes round again.
- Shows: A program asks for its size at the top of each step, runs an inner loop of barriers, adds up, and ends the step with a barrier. A leave in the first step is done inside the inner loop. The sum is 900 for 1200, and `leave` and the job give 0. Later steps release at the right barrier. The rule that a step begins at the joiners' barrier may be read to exclude this program, though it has no joiner.
- Cause: `Sites::visit` in mpi/src/elastic/sites.rs drops a question that comes before the first barrier. So `releases` takes the program for one that never asks (read).
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: Joins and leaves are refused until the user has [said where a step begins](../late-errors-and-steps.md#no-guess-at-where-a-step-begins).
- Why it stayed open: In its first step this program looks the same as one that asks for its size once, in its set-up, and has one barrier a step. Counting the question would refuse every leave of such a program without `CAUSEWAY_ONE_BARRIER=1`. A fixer (a model) read this, and built nothing.

## Whether it is a bug

A second tester (a model) judged it from the documents, and holds that it is one.

| Source | What it says |
|---|---|
| The brief | Its list of promises holds, since the sum runs within one epoch. But it asks for resizes with no changes to the program, and this one gets a wrong answer with status 0 |
| The MPI standard | It has no world that changes. The program is correct under it, and nothing there excuses the sum |
| the old manual's `elastic.md`, on who may use plain `--elastic` | The program qualifies: it asks for its size and rank at every step, and keeps no state that depends on them |
| The same, on leavers | A step begins at the first barrier after which the program has asked. The other rule is for a program that "never asks", and this one has asked already. So the leave should wait or be refused |
| The same, on several barriers a step | The user's word is about the joiners' barrier. Here that would be the inner one, so a join is the user's risk. The rule for leavers stands by itself, and holds from the second step on |

The promise that a step begins at each visit to the joiners' barrier is the best argument against. It does not cover a job with no joiner, whose user is told that the leave waits for the right barrier.
That the library cannot tell this program from another makes the bug hard to fix, and does not make the answer right. Rank 2 fits, since only the first step is exposed.
If it stays, the manual should say that a question before the first barrier does not count. A barrier at the head of the loop avoids it.
