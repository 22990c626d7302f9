# `report` shows a job the bytes of another job in the same cloud, and charges it for them

- Status: fixed
- Test: `tests/bugs/operations/jobs/report-charges-a-job-for-another-jobs-bytes`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: The old manual's `commands.md`, `report` ("each phase's ... bytes and cost"); the old manual's `nodes.md` excuses it
- Shows: one job sends nothing while another sends 200 MB. Expected about nothing for the first. Got 214.66 MB, and a cost of 21.41 at 100 a GB.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/run/meter.rs:93 sums each link's `sent_bytes`, which relays do not count by job (read).
- The tester's idea for a fix: count bytes by job in the relays or agents.
- Found by: the known tester (a model)

## The fix

- Cause: relays counted bytes only by link.
- Fix: each relay also counts the packets that it sends over the wide area by job: frames by their port, streams by their console or by a mark that moves and images put on them. Between two readings a job bears that share of what the relay's links sent.
- Cost: one look-up in a small table for each wide-area packet.
- Also: the daemons' own talk is charged to no job. Counting at agents would have missed the relays' caches, and what dead nodes had sent.
