//! A thread's capabilities. A new copy starts with all of its restorer's, and gives up those that the old one lacked.

use rustix::thread::{self, CapabilitySet, CapabilitySets};

const NONE: CapabilitySet = CapabilitySet::empty();

#[derive(Clone, Copy)]
pub struct Capabilities {
    sets: CapabilitySets,
    bounding: CapabilitySet,
    ambient: CapabilitySet,
}

/// Also those that have no name yet.
fn each(set: CapabilitySet) -> impl Iterator<Item = CapabilitySet> {
    let all = (0..u64::BITS).map(|bit| CapabilitySet::from_bits_retain(1 << bit));
    all.filter(move |&one| set.contains(one))
}

/// The kernel refuses the question for the first capability that it does not know.
fn those(
    among: CapabilitySet,
    is_set: fn(CapabilitySet) -> rustix::io::Result<bool>,
) -> CapabilitySet {
    each(among).map_while(|one| Some(if is_set(one).ok()? { one } else { NONE })).collect()
}

impl Capabilities {
    pub fn current() -> Self {
        let none = CapabilitySets { effective: NONE, permitted: NONE, inheritable: NONE };
        let sets = thread::capabilities(None).unwrap_or(none);
        Self {
            sets,
            bounding: those(CapabilitySet::all(), thread::capability_is_in_bounding_set),
            ambient: those(sets.inheritable, thread::capability_is_in_ambient_set),
        }
    }

    /// The thread itself calls this. Capabilities that `are_borrowed` only served to rebuild the process, and all go.
    ///
    /// Giving up is always allowed. Narrowing the bounding set is not, but then no rank there could have done so.
    pub fn restore(&self, are_borrowed: bool) {
        let now = Self::current();
        let available = if are_borrowed { NONE } else { now.sets.permitted };
        let inheritable = self.sets.inheritable & (available | now.sets.inheritable);
        // Nothing outside the bounding set can become inheritable later.
        let _ = thread::set_capabilities(None, CapabilitySets { inheritable, ..now.sets });
        for one in each(now.bounding - self.bounding) {
            let _ = thread::remove_capability_from_bounding_set(one);
        }
        for one in each(now.ambient ^ self.ambient) {
            let _ = thread::configure_capability_in_ambient_set(one, self.ambient.contains(one));
        }
        let (effective, permitted) =
            (self.sets.effective & available, self.sets.permitted & available);
        let _ =
            thread::set_capabilities(None, CapabilitySets { effective, permitted, inheritable });
    }
}
