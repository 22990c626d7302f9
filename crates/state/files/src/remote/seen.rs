//! Tells home which answers the ranks have had, for the rule on inputs. Home's own traffic would not show that: a
//! mount answers from its caches, and asks about names that no rank wants. Nothing waits for these calls.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::{Arc, Mutex};

use causeway_fence::Stamp;
use causeway_undo::{Question, Seen};
use fuser::INodeNo;

use super::agent::Agent;
use super::caller::session_of;
use super::session::Session;
use super::volume::Volume;
use crate::protocol::{Request, Stat};

/// Past this many answers a mount forgets what it has told, and tells it again.
const REMEMBERED_MAX: usize = 1 << 18;

/// What home has been told since the last snapshot.
pub struct Told {
    agent: Arc<Agent>,
    hasher: RandomState,
    answers: Mutex<HashSet<u64>>,
}

impl Told {
    pub fn new(agent: Arc<Agent>) -> Self {
        Self { agent, hasher: RandomState::new(), answers: Mutex::default() }
    }

    /// The agent reads a rank's files for its image, and the mount has errands of its own.
    fn is_from_rank(&self, thread: u32) -> bool {
        let ours = [std::process::id(), self.agent.process() as u32].map(session_of);
        session_of(thread).is_some_and(|session| !ours.contains(&Some(session)))
    }
}

/// What a description says of a file. Unless it `is_homes`, its size and time may be this node's own guess.
pub fn seen(stat: &Stat, is_homes: bool) -> Seen {
    let time = stat.modified;
    let modified = i128::from(time.seconds) * 1_000_000_000 + i128::from(time.nanoseconds);
    if is_homes && stat.is_regular() {
        Seen::File { size: stat.size, modified }
    } else {
        Seen::Present
    }
}

impl Volume {
    /// A thread asks for extended attributes, perhaps by a descriptor.
    pub fn tell_asked(&self, thread: u32, number: INodeNo) {
        if let Some(inode) = self.state().inodes.find(number).filter(|it| !it.is_orphan) {
            self.session.tell_seen(
                thread,
                (&inode.path, Question::Status),
                Seen::Unknown,
                number.0,
            );
        }
    }

    /// A thread has a file's description, perhaps by `fstat` and with no lookup.
    pub fn tell_described(&self, thread: u32, number: INodeNo, stat: &Stat) {
        let mut state = self.state();
        if let Some(inode) =
            state.inodes.find(number).filter(|it| stat.is_regular() && !it.is_orphan)
        {
            let seen = seen(stat, inode.changed == Stamp::default());
            self.session.tell_seen(
                thread,
                (&inode.path, Question::Status),
                seen,
                Some(stat.identity().number),
            );
        }
    }
}

impl Session {
    /// A thread has its answer. `detail` tells it from others that are `seen` alike, as a link's number does.
    pub fn tell_seen(
        &self,
        thread: u32,
        (path, question): (&Path, Question),
        seen: Seen,
        detail: impl std::hash::Hash,
    ) {
        let key = self.told.hasher.hash_one((path, question, seen, detail));
        let mut answers = self.told.answers.lock().unwrap();
        if answers.contains(&key) || !self.told.is_from_rank(thread) {
            return;
        }
        if answers.len() >= REMEMBERED_MAX {
            answers.clear();
        }
        answers.insert(key);
        self.call(Request::Seen { path: path.into(), question, seen }, drop);
    }

    /// For when a rank stands still for a snapshot. An answer from before would hide the job's own changes too.
    pub fn forget_seen(&self) {
        self.told.answers.lock().unwrap().clear();
        self.fence.doubt();
    }
}
