# A registrar's old cluster file lets a domain back in that was revoked and then deleted

- Status: fixed
- Test: `tests/bugs/security/clouds/a-registrars-old-file-lets-a-revoked-and-deleted-domain-back-in`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: No host goes back to an older generation, whatever its file says: a relay keeps the highest in its `--state`.
- The tester's cause: Registrars now tell a relay of every domain that they know (`tell_domains` in crates/net/mesh/src/roster.rs), and `merge` adds an unknown domain on a witness's word. `Generations::raise` (crates/daemons/relay/src/generations.rs) runs only at the start, over the domains in the relay's own file, so the stored generation is never applied to a domain that is learned later.
- The tester's idea for a fix: Apply the stored generations in `learn` too, and take only generations, not whole domains, from a registrar.
East is revoked, and later deleted from the file. Each file goes to home's relay alone, as the manual's step for a revocation says. The relay and the registrar
then restart with their disks, as in an upgrade or a power cut. The registrar's file still has east at generation 1. The relay takes that, and east runs a job
with the credentials that were revoked.
It showed in 2 of 2 runs, and the control (east is not deleted) is right. The last release does not have it: it came with the fix of
`restarted-relay-admits-revoked-credentials`.

## The fix

Both halves of the cause were as read. The generations that a relay has stored are now part of its `Cluster`, and hold for every domain that it learns later, from a sibling or from its own file too. And a registrar's word only raises the generation of a domain that the relay knows. It costs nothing.
