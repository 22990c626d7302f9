# A drain frees the node whose input cloud ranks hold open

- Status: fixed
- Test: `tests/bugs/files/temporary/a-drain-frees-the-node-whose-input-cloud-ranks-hold-open`
- Shows: `drain` calls free the one node at home that has a file which cloud ranks hold open. The drain had made a refresh of home's copy urgent, and the new copy needed that file on a cloud node's disk.

## The fix

Since 9c19218f the log lets no such snapshot replace home's copy, by a refresh or by having holders at home, and `status` says that the copy stays.
