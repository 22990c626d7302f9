# `revoke` on an older cluster file still shuts nobody out if the domain's last credentials are not beside it

- Status: fixed
- Test: `tests/bugs/security/clouds/revoke-with-no-credentials-beside-an-older-file-shuts-nobody-out`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Revoked credentials are shut out about a second after home's relays get the file.
- The tester's cause: `revoke` (crates/core/cluster/src/init.rs) learns of a later generation only from `credentials/DOMAIN/relay.pem`, and ignores any error in reading it. The manual asks the operator to keep only `authority.key`. A site directory that is restored whole, or a second operator's copy, should miss in the same way (read).
- The tester's idea for a fix: Take the greater of that generation plus one and the Unix time, as `add-domain` does.
This is `revoke-on-an-older-cluster-file-shuts-nobody-out` by another road. East is revoked once and gets new credentials, of which the operator keeps no copy.
The cluster file is put back from version control. The next `revoke east` issues generation 2 again and exits with 0, and east still runs jobs.
It showed in 2 of 2 runs, and the control is right. The last release has it too.

## The fix

The cause was as read. `revoke` takes the Unix time, or one more than the file's or the credentials' generation if that is higher. It and `add-domain` first wait for the next second, which is their cost. Without that the script still failed: both of its revocations fell into one second.

Three tests asserted that the new generation is 2 or 3. They assert that it is higher than the last, and in the file.
