# A new cloud at a deleted one's address keeps losing its link

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-new-cloud-at-a-deleted-ones-address-keeps-losing-its-link`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: `add-domain` needs no restart: "Copy it to home's relays, which tell every running host". `status` and `doctor` say what is wrong.
- The tester's cause: Home's relays keep a deleted domain until they restart, and go on dialling its relay. `connect` (crates/net/transport/src/handshake.rs) greets whoever answers, and only then compares its id with the one expected. The new relay probably takes each greeting for home's newest connection, and drops the good one.
- The tester's idea for a fix: Compare the certificate's domain with the expected one before the greeting. Also stop dialling an address that the file now gives to another relay.
East is revoked and deleted, and south is added with the same public address, as with a reserved IP address. With no fault, `status` showed the link to south as down in 10 of 24 looks.
`doctor` said in 3 of 6 runs that south's relay does not answer. A small job there kept running. It lasts until home's daemons restart, which is the control.
It showed in 2 of 2 labs. It is no regression: the script is wrong on the last release, and on the build before e845d700. That commit widens it, though.
Before, the deleted domain had to have a lower id than some other, and now any will do. The other case then failed in a worse way.

## The fix

The cause was as read. A host that dials compares the certificate's domain and role with those that it expects before it greets, so a stranger never takes it for a new connection.
Home's relays still try the deleted domain's addresses until they restart.
