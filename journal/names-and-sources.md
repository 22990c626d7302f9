# Names, source addresses and keep-alives

Testers (models) wrote four cases after public bug reports, and each failed on a lab.

| Problem | Chosen | Not chosen (reasoned) |
|---|---|---|
| Each dial looked its name up, so silent name servers turned a reset connection into a rollback after 10 s | A process keeps each name's last answer, dials it at once, and asks again beside that | A time-out on the look-up, which fails every dial while the servers are down. Expiry by the record's lifetime, which does so later |
| A daemon exited if a name did not exist yet | It warns once, and asks each second | Listening on both address families, which would help only agents |
| A relay called from the route's address, which the firewall did not let out | After 250 ms it also calls from its own, and QUIC takes the source that TCP had | Always its own, which breaks a relay whose `address` is on an inner interface. One after the other, which adds 1.5 s to each dial |
| Keep-alives began after 30 s, past the time-out of 12 s, so Linux gave up after one | After 3 s, and then each second | Keeping the link when its idle connection times out: that connection is how a relay's death is noticed at once |

A name that moves costs one more failed dial, of 1.5 s at most. Addresses are not stored, so a daemon that restarts waits for its name servers.

A tester (a model) gave a relay's public name a wrong address and then the right one, and the link was up about a second later. `status` and `doctor` both named a mistyped name and its relay.
