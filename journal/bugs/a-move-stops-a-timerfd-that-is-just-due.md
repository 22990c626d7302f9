# A move or rollback stops a timerfd that is just due

- Status: fixed
- Test: `epolls_timers_signal_descriptors_and_pairs_of_sockets_move`, in `causeway-mover`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), when that test hung
- Kind: hang
- Trigger: plain use
- Promise: timers and event loops survive.
- Shows: the new copy's timer never fires. With 200 timers and 30 moves, 11 of 12 runs lost one.
- Cause: between its due time and its interrupt, a timerfd reads as stopped.
- Fix: one that reads so is [read again after a pause](../what-a-pause-keeps.md#a-timerfd-that-is-due).
