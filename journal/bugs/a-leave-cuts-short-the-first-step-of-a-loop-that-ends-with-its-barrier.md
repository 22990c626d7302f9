# A leave cuts short the first step of a loop that ends with its barrier

- Status: open
- Test: `tests/bugs/clients/a-leave-cuts-short-the-first-step-of-a-loop-that-ends-with-its-barrier`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: A leaver exits where a step begins, which is the first world barrier after which the program has asked for its size. Only a program that never asks goes by the first barrier that comes round again.
- Shows: A program asks for its size at the top of each step, runs an inner loop of barriers, adds up, and ends the step with a barrier. A leave in the first step is done inside the inner loop. The sum is 900 for 1200, and `leave` and the job give 0. Later steps release at the right barrier. The rule that a step begins at the joiners' barrier may be read to exclude this program, though it has no joiner.
- Cause: `Sites::visit` in mpi/src/elastic/sites.rs drops a question that comes before the first barrier. So `releases` takes the program for one that never asks (read).
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Why it is open: In its first step this program looks the same as one that asks for its size once, in its set-up, and has one barrier a step. Counting the question would refuse every leave of such a program without `CAUSEWAY_ONE_BARRIER=1`. A fixer (a model) read this, and built nothing.
