# A death still renumbers the world in mid-step, in the first pass through an inner loop of barriers

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-renumbers-the-world-in-a-steps-first-inner-loop`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step, and collective calls fail until then.
- Shows: The inner loop's routine asks for the world's size. A death in the first step that has this loop gives a sum of 900 for 1200, with no error and status 0. In the second such step the sum fails, as it should.
- Cause: `Sites::drops_dead` in mpi/src/elastic/sites.rs asks `releases(true)`, as if the user had vouched for one barrier. That takes any new loop that asks for the size for the program's next main loop (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: a loop that may lie inside a step drops the dead only after a survivor's error, or on the user's word. See [the options](../late-errors-and-steps.md).
