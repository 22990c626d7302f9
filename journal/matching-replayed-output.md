# Matching replayed output

After a rollback the ranks write again what they wrote since the snapshot, but not always the same lines, in the same order, or from the same member.
The aim is that each stream has every line of the surviving course once.

| Option | Why not |
|---|---|
| Skip by count, and send lines that differ to standard error | A manager that prints results as they arrive gets one twice and another never |
| The same, but print a differing line if the one that it stood for comes later | Loses results that also hold a time |
| Name a spawned rank by its parent and spawn | Mends swapped children, but not workers that swap tasks |
| Cut a regular file back with the job | Exact, but only for files. It breaks `tail -f`, and takes other writers' lines, as in a batch job's log |
| One pool of hashes for all members | Wrong for a program that repeats itself exactly: one rank's new `-----` takes the place of another's, and its table loses its heading |
| Hold a contested line until its owner has decided | Exact, but all later lines of that member wait, perhaps for ever |

Chosen: each member is first held to its own next line. Once it differs, its remaining lines are spare, and any member's equal line is skipped for one. A line that another member
is still expected to repeat waits, but only until that member has caught up or differed, or the writer has a new line. Then it is printed.

So nothing new is ever withheld, and a program that repeats itself gets exactly the output of one run. The errors that remain add a line and never lose one, and a note at the end counts them:

- A line with a time in it is there in both versions. Nothing can tell it from a different result.
- A worker takes over another's task, and prints a new line too before the other has printed anything.

Hashes have 64 bits, since they are looked up in a set of millions, where 32 would drop one new line in 500. A stream keeps 8 million, in the same 64 MB as before.

## Second versions

Matching by text alone printed every replayed line that held a time twice on standard output. The independent check, whose lines have random lengths, failed at once, and rightly: models print
timings in each step. Counting alone is wrong for a farm, and text alone for timings, and at the moment when a new line comes the two look the same.

So the decision is put off. A new line in an old one's place is shown on standard error and withheld. Withheld lines may never outnumber the old lines that are still unmatched, so when an old line does come again,
the oldest withheld one is printed. A farm then has each result once, and a log each step once. If a stream has both kinds, it has the right number of lines, and perhaps the wrong one of those on standard error.

Changing the judge to accept both versions was tried at the same time, and taken back: the judge was right.
