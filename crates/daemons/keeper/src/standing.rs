//! Keeps a rank from changing files when its node has stood still or been cut off, until the job says that it still has the node.
//!
//! An elastic job goes on without a silent node, and has no undo journal by which to fence it.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// No node is given up in less than 3 s.
const PAUSE_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Standing {
    pauses: Mutex<Pauses>,
    confirmed: Condvar,
}

#[derive(Default)]
struct Pauses {
    /// A virtual machine's pause may show on only one of the clocks.
    last_look: Option<(Instant, SystemTime)>,
    count: u32,
    confirmed: u32,
}

impl Standing {
    /// Call this several times a second. It gives the number of the last pause, until that is confirmed.
    pub fn doubt(&self) -> Option<u32> {
        let mut pauses = self.pauses.lock().unwrap();
        let (steady, wall) = (Instant::now(), SystemTime::now());
        if let Some(last) = pauses.last_look.replace((steady, wall)) {
            let gap = wall.duration_since(last.1).unwrap_or_default().max(steady - last.0);
            pauses.count += u32::from(gap > PAUSE_MIN);
        }
        (pauses.confirmed < pauses.count).then_some(pauses.count)
    }

    pub fn note_cut(&self) {
        let mut pauses = self.pauses.lock().unwrap();
        pauses.count = pauses.count.max(pauses.confirmed + 1);
    }

    pub fn confirm(&self, pause: u32) {
        let mut pauses = self.pauses.lock().unwrap();
        pauses.confirmed = pauses.confirmed.max(pause);
        self.confirmed.notify_all();
    }

    /// Never returns on a node that was given up.
    pub fn await_certainty(&self) {
        while let Some(pause) = self.doubt() {
            drop(self.confirmed.wait_while(self.pauses.lock().unwrap(), |it| it.confirmed < pause));
        }
    }
}
