# Recovering lost frames without a resend timer

## The problem

Frames are lost rarely and in bursts: a relay dies, an agent restarts, a rank is frozen for a move. They are
*delayed* often and for long, since every queue on the way pushes back and a receiver may be stopped. Recovery
must be quick in the first case, and must add no load in the second. A rank cannot tell the two apart by waiting.

## Options

The first two were only reasoned about.

| Option | Verdict |
|---|---|
| Resend on a time-out that follows the round trip, as TCP does | A pair that sends a message now and then has no fresh estimate, and 2,000 ranks have four million pairs. When a link fills, all of them time out together and double its load |
| Resend only when told of a failure | Quick, but every place that can lose a frame must then report it to every sender, or a job hangs |
| **Probe, and resend what the answer calls missing** (chosen) | One more round trip than a blind resend |

A probe is 27 bytes and queues on the same lane as the data before it. Back-pressure therefore delays it as much as
the data, and its answer finds nothing missing. In virtual time, with 5 s of delay each way, a 1 MB message
causes probes and no resend; with a tenth of 100 messages lost, exactly ten are sent again. Each resend starts a new
round, and answers to older rounds are ignored, so many probes in flight cannot multiply it.

Reports of failures are kept as hints that
bring the probe forward. Only after a move is data resent unasked: a frozen rank has accepted nothing, and the
round trip would lengthen the job's stall.

The send path reads no clock. Timers start at the next 25 ms tick, which runs only while something is unsettled.

## Wrong guess: a needless probe is free

That held for one pair, and the timers were made constants on the strength of it. With 1,000 ranks sending 100 messages a
second each to 64 peers, on a machine short of CPU, delays passed the timers and every pair began to probe. 30 MB of payload
put 788 MB on the wide area, the median delay reached 14 s, and at 2,000 ranks the job did not finish. In virtual time, one
message to each of 500 peers with a round trip of 1 s drew 6,500 probes.

A rank's pairs now share one ration of probes. An answer that finds nothing lost shrinks it, and one that finds a loss
grows it by 16. The same case draws fewer probes than messages, and 500 pairs that all lost a message unreported still recover
within 350 ms. Timers that follow the measured delay were not tried: the first measurement arrives only after the flood has begun.

## A deadlock that the first seed found

A sealed leaver treats later messages as lost, so that its confirmations stay true, and its ledger tells each
sender to take them back. The ledger was an ordinary numbered record. With two leavers, each ledger waited behind a
message that the other refused, and a leaver with a message to itself did the same alone. The scripted
test, with one leaver, passed. The seeded scenarios failed at seed 0.

Accepting late messages and returning them would have reopened a leaver that had already said it was drained.
Instead a sealed rank's confirmations, which are not numbered, say that it is sealed.

After that fix, 40,000 seeds passed, and 20,000 again once moves, loans and the ration were added.
