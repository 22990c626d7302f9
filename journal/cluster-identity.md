# Identity without a directory

## The problem

Domains share one private range, nodes appear by the hundred from one machine image, and a cloud must not be able to speak as
the operator. After a burst its credentials may lie on disks that we no longer control. All of this was reasoned.

| Option | Verdict |
|---|---|
| A certificate for each node | The strongest, but it needs an online authority or a list of nodes beforehand |
| One shared secret | A cloud could act as anyone |
| **A certificate for each role in each domain** (chosen) | An image needs one file. Nodes of a domain can pose as each other, but they already run the same jobs as the same user |

A host's address on the mesh is its domain, its role and a hash of its name. The first two come from the certificate, so each hop can check
a packet's source with two comparisons, and nobody hands out numbers.

End-to-end encryption would keep relays from reading traffic. It would cost a handshake for each pair of nodes, a million at the target
size, and a relay is already trusted with its domain.

## Revocation

Expiry was rejected: a week-long job, or a clock that is an hour off, must not lose a domain. A list of revoked serial numbers grows, and must
be complete. Instead each domain has a generation in the cluster file, and revoking raises it. Hosts merge files by taking the higher
number, so an old copy cannot undo it, and home's relays spread their file, so the operator updates three hosts and not 1,500.

## A node's own address

Choosing among a node's interfaces goes wrong wherever there is a `docker0`. The relay tells the others the address from which it saw the
node connect, which is known to work inside the domain. If a direct connection fails all the same, the pair goes through a relay.
