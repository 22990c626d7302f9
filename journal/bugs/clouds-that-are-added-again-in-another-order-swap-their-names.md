# Two clouds that are deleted and added again in another order swap their names, and `shrink east` empties west

- Status: fixed
- Test: `tests/bugs/operations/daemons/clouds-that-are-added-again-in-another-order-swap-their-names`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: After a resize is done, released nodes may be switched off at once. A domain can be added while the cluster runs.
- The tester's cause: `add-domain` gives west the deleted east's id, and east west's. Home's relay merges the whole file at once, but passes it on as one `Notice::Domain` at a time. In `merge` (crates/net/mesh/src/roster.rs), `Some(at) if authoritative` keeps the namesake, so each notice alone gives "two domains are named west" and is dropped. The registrars keep the old names for good (read).
- The tester's idea for a fix: Let the higher generation take the name in that branch too, and forget the namesake; or pass all domains on in one notice. `add-domain` could also avoid ids that `credentials/` shows were used.
East and west are revoked and deleted from the file. Later west is added, then east, and the file goes to home's relay. A job has a rank in the
new east. `shrink model east` moves no rank, releases west's node and exits with 0. East is switched off, and the job fails with 1.
`status model` shows the rank in east in one table and in west in the next. Commands print only a `WARN` line about the roster.
It showed in 2 of 2 runs, and the control (east added first) is right. The last release has it too.

## The fix

The cause was as read. The rule that a name passes to the higher generation held only for an id that was new to the host. It holds for a known id too, so the older namesake is forgotten, and comes back with its own notice. `two_names_can_change_places_though_each_comes_alone` tries both orders. It costs nothing.

That was not enough once generations differed by seconds. A whole file raised both old entries first, and the older newcomer then met a namesake that looked newer. News is merged newest first.

The script then still failed, and showed a second cause. Until home's relay has read the new file, it admitted the new clouds under the old names, since their generations are higher. That lasts a second in the script, and for good if the file is not copied. A greeting now carries the domain's name, and newer credentials under another name are refused. The name alone cannot be the test, or a domain could not be renamed. The registrars take new names at once, and not at their next tick.

Sending all domains in one notice would have mended the swap, but not a host that has only one half of it from a witness.
