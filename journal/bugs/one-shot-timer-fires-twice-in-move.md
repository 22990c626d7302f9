# A one-shot timer that expires as its rank is saved fires twice, and beyond 32 pending ones never

- Status: fixed
- Test: `tests/bugs/migration/processes/one-shot-timer-fires-twice-in-move`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (any timer can hit the window, which is short; 4000 timers make it sure)
- Promise: V8 (pending signals and timers are kept)
- Shows: each of 4000 one-shot timers should signal once. After two moves 8 to 17 have fired twice, and in one run 26 never did.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/freeze.rs:120 reads each timer's time left while the timers run on, and parking.rs:231 notes pending signals later, so one that expires in between is in the image both ways. signals.rs (`take_all`, TIMER_SIGNALS_MAX) stops after 32 timer signals of one number, even if they are of different timers (read).
- The tester's idea for a fix: disarm each timer as it is read (`timer_settime` gives the old value), and arm it again in whichever copy runs on. The cap is then needless. The same holds for `alarm` and `setitimer`.
- Found by: the moves tester (a model)

Timers were read, and pending signals noted later, so a timer that expired in between was in the image both ways. Now each timer whose signal is then pending is read again. The cap of 32 signals is gone: a timer's signals are merged into one, as in the kernel, and the taking ends when a timer has come round again.

The tester's idea, to disarm each timer as it is read, was not used. From Linux 6.13 `timer_settime` drops the timer's pending signal (read, not tried), and the copy that stays would lose its phase at each snapshot.
