//! Handles under which home keeps the files that the node has just looked up, as a kernel keeps an inode
//! between a lookup and its use. Through one, an open cannot miss its file, and so need not wait.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;

use super::inode_cache::{InodeCache, State};
use super::knowledge::TRUST_TIME;
use crate::protocol::{Answer, Handle, Identity, Request, Stat};

/// A `stat` and the open straight after it count as one lookup.
const LOOKUP_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct HeldHandles {
    handles: HashMap<INodeNo, (Handle, Identity)>,
    /// The threads that were told `ESTALE`. The kernel tries again only once, so their next file must be held.
    pub retrying: HashSet<u32>,
    /// The file that each thread has last looked up, if it waited for home to say so.
    found: HashMap<u32, (INodeNo, Confirmation, Instant)>,
}

/// Whether a file still has the name by which a thread has come to it. What the thread writes must not go to
/// one that lost the name since the node last asked.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Confirmation {
    None,
    /// It had when home answered the lookup.
    Fresh,
    /// And this is the kernel's last try.
    Final,
}

impl HeldHandles {
    pub fn has(&self, file: INodeNo) -> bool {
        self.handles.contains_key(&file)
    }

    pub fn note_lookup(&mut self, thread: u32, file: INodeNo, confirmation: Confirmation) {
        if self.found.len() == self.found.capacity() {
            self.found.retain(|_, (.., then)| then.elapsed() < 10 * TRUST_TIME);
        }
        let is_same =
            |&(found, _, then): &(_, _, Instant)| found == file && then.elapsed() < LOOKUP_TIME;
        if confirmation != Confirmation::None {
            self.found.insert(thread, (file, confirmation, Instant::now()));
        } else if !self.found.get(&thread).is_some_and(is_same) {
            self.found.remove(&thread);
        }
    }

    /// It counts for one call. A second try with no lookup is through `/proc/self/fd`.
    pub fn take_confirmation(&mut self, thread: u32, file: INodeNo) -> Confirmation {
        let found = self.found.remove(&thread).filter(|found| found.0 == file);
        match self.retrying.remove(&thread) {
            true => Confirmation::Final,
            false => found.map_or(Confirmation::None, |found| found.1),
        }
    }
}

impl State {
    /// A handle that reaches this file at home, whatever its name is.
    pub fn handle_for(&mut self, number: INodeNo) -> Option<Handle> {
        let inode = self.inodes.find(number)?;
        let held = self.holds.handles.get(&number).filter(|held| held.1.matches(inode.identity));
        inode.handles.first().copied().or(held.map(|held| held.0))
    }
}

impl InodeCache {
    /// Keeps a hold for as long as the answer that came with it can be believed.
    pub fn take_hold(self: &Arc<Self>, state: &mut State, stat: &Stat, handle: Handle) {
        let (cache, number) = (self.clone(), INodeNo(stat.number()));
        self.drop_hold(state, number);
        state.holds.handles.insert(number, (handle, stat.identity()));
        self.runtime.spawn(async move {
            tokio::time::sleep(TRUST_TIME).await;
            let mut state = cache.state();
            if state.holds.handles.get(&number).is_some_and(|held| held.0 == handle) {
                cache.drop_hold(&mut state, number);
            }
        });
    }

    pub fn drop_hold(&self, state: &mut State, number: INodeNo) {
        if let Some((handle, _)) = state.holds.handles.remove(&number) {
            self.session.call(Request::Close(handle), drop);
        }
    }

    /// For a file that is being opened without a hold, and may well be opened again.
    pub fn hold_open_file(self: &Arc<Self>, handle: Handle) {
        let (cache, hold) = (self.clone(), self.session.new_handle());
        self.session.call(Request::Hold { handle, hold }, move |outcome| {
            if let Ok(Answer::Stat(stat)) = outcome {
                cache.take_hold(&mut cache.state(), &stat, hold);
            }
        });
    }
}
