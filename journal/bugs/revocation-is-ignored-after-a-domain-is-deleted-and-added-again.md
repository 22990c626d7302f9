# Once a deleted domain is added again, running relays ignore every change of the file, revocations too

- Status: fixed
- Test: `tests/bugs/security/clouds/revocation-is-ignored-after-a-domain-is-deleted-and-added-again`
- Rank: 1 (model-labelled)
- Kind: security
- Takes: plain use
- Promise: S7; also "Add a domain" in the old manual's `deployment.md`, Changes while jobs run
- Shows: east is revoked and deleted from the file, and later added again with `add-domain`, which gives it a new id. Then `revoke west` says that west is shut out once home's relays have the file. Expected: so it is. Got: 10 s later west is still up on its old credentials, and runs a new job. The new east is never taken in either. Only the relay's own log says why.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/net/mesh/src/roster.rs:150 never forgets a domain, so the running copy has the old east beside the new one. The check at :202 then finds "two domains are named east" and drops the whole update, with every raised generation in it, and does so at each later change too (read; the log has that line).
- The tester's idea for a fix: raise generations whatever else is wrong with a merge, and let a newer id take a deleted domain's name. `revoke` or `doctor` could compare the file's generations with the relays' running ones.
- Found by: the operator tester (a model)

## The fix

The cause was as read. Generations are raised first, whatever is wrong with the rest of the news. A name passes to the domain with the higher generation, which `add-domain` takes from the clock, and never back. The old domain is then unknown, so its credentials stay refused. Unit tests are in mesh's roster.rs.
