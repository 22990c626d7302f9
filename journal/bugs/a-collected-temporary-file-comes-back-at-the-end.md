# A temporary file that a script has collected and removed comes back when its moved rank ends

- Status: fixed
- Test: `tests/bugs/files/temporary/a-collected-temporary-file-comes-back-at-the-end`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. A script's change to a temporary file that a moved rank uses stops the job before its next image or exit counts.
- Shows: status 0, no word, and the script collects the same records twice
- The tester's cause: `send_files` (`agent/src/job/temporary/deliveries.rs:152`) sends every file that the rank ever wrote, changed or not, and `delivery.rs:147` takes any free name
- The tester's remedy: send only what has changed since it left the first node, and check that node's seal
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the first node had no record of how the rank had left the file, so it could not tell who had changed it
- Fix: it notes each departure, and wants no file that the rank has not changed since
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
