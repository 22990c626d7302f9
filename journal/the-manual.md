# Rewriting the manual

## The problem

The manual had grown to 70,900 words on 40 pages, and its one walk-through needed a deployed cluster. Each bug fix had added its exception to the page about that mechanism, so most pages mixed use,
mechanism, exceptions and tests. Earlier attempts to shorten it had cut words from sentences, which left riddles such as "The directory is spent, and so is any copy of it".

## Options

| Option | Verdict |
|---|---|
| Trim each page | Not tried again. It had produced the riddles, and it keeps the order by mechanism, which a newcomer cannot navigate. |
| Generate the reference from `--help` | The help has 5,900 words, since it repeats shared options under each command. Tables by option take about 2,000. |
| Write it anew, sorted by reader, and cut whole topics | Chosen. |

The new manual has a tutorial, how-to pages, a reference and internals, in under 25,000 words. Figures went to `bench/results`, older ones to [a page here](figures-of-earlier-releases.md), and descriptions of tests to `tests/`.
Timing constants and the finer rules of undo, temporary files, credit and a leaver's clean-up were dropped. The code has them, and so do this journal's pages on each design.

## What was checked

A script listed the options, variables, commands, keys, metrics and other names in the old pages and in every command's `--help`: 568 in all. It then looked for each in the new pages.
The first draft had lost the names of the alerts and of most metrics. What still has no place is names of tests and of the independent check's rules, and system calls and files that were only examples.
Limits and exit statuses have no such names, so a model compared those by reading. Rare limits that share a remedy now share a row.

`tests/site/tutorial` runs the tutorial's commands, and `scripts/check-links` checks every link and anchor.

## What the tutorial taught

- The first draft pinned each node to a core and moved 100 MB. At a load of 190 on 32 cores the link fell to a few Mbit/s, and `grow` was refused at its deadline. So the ranks are smaller, and the page offers an unpinned lab for busy machines.
- With the job's directory inside `$TMPDIR`, `grow` was refused: "the target does not see its working directory". The lab's cloud saw `$TMPDIR` itself, but not the directory inside it. The likely cause is that a node which
  sees an outer directory is taken to see what is nested in it; that was not traced. The page makes its directory in `/tmp`.
- The model's last line is not the log's last. After a rollback `run` ends with a note about `undone-1`, which the page now explains.

## A newcomer's first burst

A model that had not seen the project made a first burst from the README and the tutorial alone. It ran the commands from a script, as root, with `--cores-offered 1`, at a load of about 125 on 32 cores.
The build took 14 minutes, the commands under two, and the two checksums were equal.

- The advice for a busy machine came after the command that it changes. It now comes first.
- `grow` used all four cloud nodes and kept no spare, so the page's account of the spare did not fit. The page now allows for both plans.
- On the unpinned lab `grow` forecast 2.12 times the speed, and the report showed 0.89. The page now warns that the forecast does not hold there.
- A second run paused for 15 s before it killed the node, and failed with status 75 and no checksum. The rollback had undone 20 s of work, so `touch stop` came during the replay, and Causeway rightly took that for a changed input.
  The page now gives `--feed stop`, and a third run with the same pauses ended with equal checksums.

## The old pages

Pages in `journal/bugs` quote the manual as it was when each bug was found, and name the old page. To read its last version:

    git show 54a9007f:docs/moving.md
