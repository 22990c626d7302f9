# What the simulator has counted

## Long sweeps

Longer sweeps, from seed 0 and at commit
`54c5947`, had no failure. The first took about 25 minutes of one processor's time, and its first 30,000 seeds pass at `862f1c7` too.

| Scenario | Seeds | Faults | Resizes done, refused, neither | Messages delivered, returned |
|---|---|---|---|---|
| Small clusters | 200,000 | 2,586,587 | 774,636; 1,546,579; 50,713 | 26,176,734; 565,197 |
| 2,000 ranks in 8 domains | 40 | 706 | 97; 331; 5 | 254,680; 39 |
| 10,000 ranks in 8 domains | 10 | 164 | 12; 72; 0 | 303,023; 0 |

With `--protected`, from seed 0, and with the small clusters at commit `cc479c4`, none failed either:

| Scenario | Seeds | Faults | Safe snapshots | Rollbacks; over spawns; that replaced another | Consoles replaced |
|---|---|---|---|---|---|
| Small clusters | 50,000 | 699,670 | 217,025 | 70,693; 9,486; 11,898 | 5,401 |
| 2,000 ranks in 8 domains | 20 | 132 | 54 | 32; 4; 10 | It has no standby |

## Planted bugs

Thirty-two bugs sit behind the cargo feature `planted-bugs`, which only tests enable. Each test switches one on,
finds a seed that fails, and checks that the seed passes without it. Most are found within 100 seeds, and
the rarest within 300.

| Bug | Caught as |
|---|---|
| No duplicate filter; no reordering | A message delivered twice |
| Confirming after the seal; forgetting unmatched messages | A message neither delivered nor returned |
| Completing a send before its confirmation | A success with nothing having crossed |
| Taking a mover for near until its commit is heard; trusting the map on resuming; completing a one-way collective's send early | The same, judged by where the log has the ranks |
| Timing out a buffered or freed send | A message given up with nobody told |
| Timing a send out with no cut | A time-out without cause |
| Forgetting what a dead rank never received | A completed send that vanishes unreported |
| Never probing a silent channel | A job that never ends |
| Deciding without one domain; folding without one node; counting old votes | A commit before its ranks were ready |
| Not asking a domain that is only on offer | A commit during a cut |
| Releasing a frozen rank before the decision | A copy that runs unchosen |
| Starting a founder again after a restart | A member started twice |
| Calling a move done while old copies live | A false *done* |
| Dismissing leavers before they drain; evicting a node on one relay's word | A death without cause |
| Forgetting epochs that a slow founder needs | A rank that skips its first epochs |
| A registrar trusting its own disk | A relay that meets a second history |
| Calling a snapshot safe too soon; releasing a rank before the console's mark | A safe snapshot that is not whole, or not of one instant |
| Taking files back beside old ranks; resuming before all are restored | A rollback's step that comes too soon |
| Delivering frames, or keeping output, of an abandoned timeline | A message that was never sent; a line out of place |
| Dropping snapshots at a spawn | A job exposed without cause |
| Keeping the answers to spawns; adopting abandoned epochs | A false answer; an epoch that the rank must skip |
| Replacing a console that is still heard | A change of console without cause |

## The cost of a resize

Counted by `--measure`, in 8 domains with 3 relays each and 4 ranks to a node, with no faults and with local work
taking no time. Heartbeats and Raft's own messages are left out. Each figure is for the busiest host of its role,
and is the largest of a join, a leave and a move among the job's nodes. Each domain also has 32 idle nodes.

| Ranks in the job | 2,000 | 2,000 | 10,000 | 10,000 |
|---|---|---|---|---|
| Ranks in the change | 8 | 500 | 8 | 500 |
| Wide-area round trips | 3 | 3 | 3 | 3 |
| Wide-area messages of a relay | 8 | 8 | 8 | 8 |
| New connections | 0 | 0 | 0 | 0 |
| Registrar: messages, links | 202, 25 | 202, 25 | 202, 25 | 202, 25 |
| Registrar: kB | 15 | 649 | 15 | 808 |
| Relay: messages, links | 641, 98 | 772, 98 | 3,141, 348 | 3,334, 348 |
| Relay: kB | 40 | 239 | 196 | 338 |
| Agent: messages, links to relays | 36, 3 | 55, 3 | 36, 3 | 55, 3 |
| Agent: kB | 2 | 280 | 2 | 353 |

So a relay's work is its nodes plus eight copies of the change, an agent's at most eleven copies, and the
registrar's one for each relay. A move of 500 touches more nodes in the larger job, and so is a larger change.
[Tests](../crates/tools/sim/tests/cost.rs) hold this, and the round trips and wide-area messages equal for 5 ranks and for 500.
A real leave adds the round trips in which leavers hand over their ledgers.

One cost does follow the size of the job: every node holds the whole rank map, as its ranks do. That is 40 bytes a rank,
copied once for each epoch, and a node that is new to the job must be sent it. A join onto new nodes costs:

| Ranks in the job | 2,000 | 2,000 | 10,000 | 10,000 |
|---|---|---|---|---|
| New nodes | 2 | 125 | 2 | 125 |
| New connections | 0 | 77 | 0 | 69 |
| Relay: kB | 62 | 555 | 307 | 1,698 |
| Agent: kB | 112 | 474 | 556 | 1,295 |

## The cost of a snapshot and of a rollback

`--protected --ranks 2000 --measure 1` counts these in the same way, and [a test](../crates/tools/sim/tests/cost.rs) holds them equal for 16 ranks and for 2,000, in four domains.

| | From | Wide-area round trips |
|---|---|---|
| A snapshot | The request, until it is safe | 3: stage, freeze and copy |
| A rollback | The node's being given up, until the log lets the ranks go | 2: stop and restore |

The console's two steps stay at home. Writes and output that are on their way there are not modelled, nor is a fetch from home's copy.

## The model check's sizes

| Resizes | Faults | States | Run by |
|---|---|---|---|
| One move, swap, join or leave | 0 or 1 | 0.1 to 0.8 million | `scripts/test` |
| One snapshot | 0 or 1 | | `scripts/test` |
| One move by a snapshot | 0 or 1 | 1.9 million | `scripts/test` |
| Two moves; a join and then a leave | 0 or 1 | 1.3 million each | `cargo test --release -p causeway-membership --lib -- --ignored` |
| A snapshot and then a spawn; a spawn, a snapshot and the world's end. One founder | 0 or 1 | 5 and 13 million | The same |
| One move; one leave | 2 | 3.2 and 1.4 million | The same |
