# Matching replayed output

All of this but cutting a file back was later deleted, for [holding output](holding-output.md).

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

## Cutting back after all

Testers then found two losses in that: a notice that the replay does not print leaves a place open, which swallows a later result, and timed results that change places look like second versions.

The second has no remedy by matching. Take the old line `task 1 after 3 s`, and the replay `task 2 after 1 s`, `task 1 after 4 s`. Take also the old line `step 1 took 3 s`, and the replay
`step 1 took 1 s`, `step 2 took 4 s`. Both are one old line and two new ones that equal nothing. The first needs its first new line printed, and the second its last. Only knowing which number is the time would tell them apart.

So where the stream can be taken back, it is, and nothing is matched. The two objections in the table were met like this:

- A file is cut only if its size is that at the mark plus what `run` has written since, so no other writer's line goes. If it once cannot be cut, it never is again, since its later sizes include abandoned lines.
- `tail -f` starts over, as it does on the job's own logs. That is the price.

| Option | Verdict |
|---|---|
| Cut only once the replay differs | Spares `tail -f` if a program repeats itself. But a snapshot follows each rollback, in mid-replay, and its mark would be no offset in the file. Models print times anyway |
| Take our lines out of a shared file, and keep the others' | A writer that comes between the read and the cut loses its line, and one with its own offset leaves a hole |
| Cut a file that is both streams | Not needed: every version is in it already. A doubted line was there twice, though, once as each stream's, and is now there once |
| Judge by likeness, such as equal letters or the longest common start | Mends the cases at hand, and is another guess for the next program to defeat |
| `attach` leaves out what was undone, for any ended job | A job that failed soon after a rollback would lose its last lines. Only success shows that it has passed them again |

For pipes the guess was narrowed. A place means something only while its member keeps in step: each line is either the old one in that place, or like no spare one. At the first spare line out of place, the member's withheld lines
are printed and no more are withheld. That errs by adding: a bare `0.5 s` that happens to equal another step's gives the rest of that replay's timed lines in both versions.

## Refuting a second version

A reviewer (a model) saw that the proof forbids only an exact rule. A guess that can only add lines is safe, and its cost can be counted. The reviewer's rule prints a withheld line once a later one shares as many words with the old line.

The chosen rule drops the words that look like measurements: fractions, clocks, and numbers with a unit. A new line whose other words are an old line's is its second version. Any other is printed once the old line's words come
at another position, or once the words with which both begin go on in several ways, as `result of task` does and `step 5 took` does not.

`run/output/comparison.rs` rolls back 200 seeded jobs for each form of line, a quarter of them twice. The rule was developed on these forms, so they flatter it. The cells are lines lost / doubled.

| Rule | 20 farms | 12 timed logs | Those logs' lines out of order | A log whose iteration counts differ | 4 farms as `alpha 0.ID took TOOK s` or `ID,WHO,TOOK` |
|---|---|---|---|---|---|
| By place alone | 2,844 / 19,273 | 0 / 3,327 | 147 | 0 / 0 | 824 / 1,204 |
| As many words | 217 / 51,531 | 0 / 36,880 | 14,334 | 0 / 2,419 | 47 / 12,307 |
| More words | 2,139 / 32,845 | 0 / 4,959 | 1,159 | 0 / 1,632 | 582 / 6,200 |
| Chosen | 0 / 28,238 | 0 / 0 | 0 | 0 / 785 | 714 / 1,741 |

The first row's doubled logs were [a bug of their own](bugs/a-second-rollback-doubles-a-coarsely-timed-log.md), which the next two rows have too. The last column [was mended later](bugs/timed-results-named-by-a-fraction-are-missing-from-a-pipe.md).
`iterations 31 in 0.3 s` cannot be told from `task 31 in 0.3 s`, so such a line comes in both versions if its count differs.

## Lists

Equal words show a second version only if they name one line. The name is those words with the first measurements that both lines share, as in `t = 0.25, wall 1.3 s`. If a member writes that name twice with no
heading in between, it is a list's, and the lines that were withheld under it are printed. A heading is a line that is new in more than a time, such as `step 5` or `Time = 0.25`.

Eight farms, with four forms like those of the last column, now lose nothing. Fourteen timed logs have no line twice. A log with nothing but times has all 4,599 replayed lines twice, since it cannot be told from a list.
[No rule can mend the rest](bugs/timed-results-under-a-counter-are-missing-from-a-pipe.md) without doubling every timed log.

## Equal by chance

An old line that has had a second version stays spare, since a farm may yet write it. But `dynamics 11 ms` also comes in a later step, and was skipped there. Past the end of its member's old course, such a line is now printed
if it is a timer's that has come before. A timer's line has one measurement, a duration. Doing so for any line whose numbers recur [doubled a farm's results](bugs/an-untimed-farms-piped-results-are-counted-twice.md).

The lines that were withheld under a timer may still be results, as `dt 30 s` is. Printing them at the first equal line would double a fine timer's replay whenever one reading recurs. A farm, though, writes every old line again,
and seldom one twice. So they are printed once all the old ones have come, unless 8 lines have recurred.

Until this change `comparison.rs` filled `WHO` in before `WHOLE`, so that field never varied, and the counts above are for such lines. With it varying, all its demands still hold.
