//! Tells home which answers the ranks have had, for the rule on inputs. Home's own traffic would not show that: a
//! mount answers from its caches, and asks about names that no rank wants. Nothing waits for these calls.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_checkpoint::carrier::UNIQUE_PREFIX;
use causeway_fence::Stamp;
use causeway_undo::{Question, RelayedNote, Seen, may_vary};
use fuser::INodeNo;

use super::agent::Agent;
use super::caller::{is_causeways, session_of};
use super::inode_cache::InodeCache;
use super::session::Session;
use crate::protocol::{Request, Stat};

/// Past this many answers a mount forgets what it has told, and tells it again.
const REMEMBERED_MAX: usize = 1 << 18;

const VERDICT_POLL: Duration = Duration::from_millis(50);

/// What home has been told since the last snapshot.
pub struct Told {
    agent: Arc<Agent>,
    hasher: RandomState,
    /// The hash of the last answer, by that of its path and question.
    answers: Mutex<HashMap<u64, u64>>,
    /// Whether a path was taken at its last lookup, by its hash. There are none before a rollback.
    were_taken: Mutex<HashMap<u64, bool>>,
}

impl Told {
    pub fn new(agent: Arc<Agent>) -> Self {
        Self {
            agent,
            hasher: RandomState::new(),
            answers: Mutex::default(),
            were_taken: Mutex::default(),
        }
    }

    /// For a path that this node is about to fill. To find it free again would be news.
    pub fn forget(&self, path: &Path) {
        self.answers.lock().unwrap().remove(&self.hasher.hash_one((path, Question::Status)));
        self.were_taken.lock().unwrap().remove(&self.hasher.hash_one(path));
    }

    /// The agent reads a rank's files for its image, and the mount has calls of its own.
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

fn is_unique_name(path: &Path) -> bool {
    path.file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(UNIQUE_PREFIX.as_bytes()))
}

impl InodeCache {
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

    /// A thread is about to put something under a name.
    pub fn tell_making(&self, thread: u32, parent: INodeNo, name: &OsStr) {
        if may_vary(name.as_ref())
            && let Some(member) = self.session.fence.member_of(session_of(thread))
        {
            let path = self.child(parent, name);
            self.session.call(Request::Making(path.into(), member), drop);
        }
    }

    /// A keeper with no store says what its rank has asked about, outside the mounts.
    pub fn tell_relayed(&self, thread: u32, note: &[u8]) -> std::io::Result<()> {
        let RelayedNote { name, question, seen, detail } = causeway_wire::codec::decode(note)?;
        self.session.tell_seen(thread, (name.as_ref(), question), seen, detail);
        Ok(())
    }

    /// A thread has a file's description, perhaps by `fstat` and with no lookup.
    pub fn tell_described(&self, thread: u32, number: INodeNo, stat: &Stat) {
        let mut state = self.state();
        // The path of one that was made with no name is made up.
        let is_named_file = stat.is_regular() && stat.links > 0;
        if let Some(inode) = state.inodes.find(number).filter(|it| is_named_file && !it.is_orphan) {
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
    /// Whether this is a thread of the agent's, while that takes a snapshot.
    pub fn is_describing(&self, thread: u32) -> bool {
        let agents = || session_of(self.told.agent.process() as u32);
        self.fence.is_saving() && session_of(thread).is_some_and(|it| Some(it) == agents())
    }

    /// A thread has its answer. `detail` tells it from others that are `seen` alike, as a link's number does.
    pub fn tell_seen(
        &self,
        thread: u32,
        (path, question): (&Path, Question),
        seen: Seen,
        detail: impl std::hash::Hash,
    ) {
        let hasher = &self.told.hasher;
        let key = hasher.hash_one((path, question));
        let answer = hasher.hash_one((seen, detail, self.fence.snapshots_marked()));
        let mut answers = self.told.answers.lock().unwrap();
        if answers.get(&key) == Some(&answer)
            || !self.told.is_from_rank(thread)
            || self.is_saving(thread)
            || is_unique_name(path) && is_causeways(thread)
        {
            return;
        }
        if answers.len() >= REMEMBERED_MAX {
            answers.clear();
        }
        answers.insert(key, answer);
        self.call(Request::Seen { path: path.into(), question, seen }, drop);
    }

    /// Whether a lookup finds that a file has come or gone, in a job that has rolled back.
    pub fn has_turned(&self, thread: u32, path: &Path, is_taken: bool) -> bool {
        let key = self.told.hasher.hash_one(path);
        let mut known = self.told.were_taken.lock().unwrap();
        if known.len() >= REMEMBERED_MAX {
            known.clear();
        }
        self.timeline.0 > 0
            && known.get(&key) != Some(&is_taken)
            && self.told.is_from_rank(thread)
            && known.insert(key, is_taken).is_some()
    }

    /// Gives home the time to find that a replay has caught up, before that sees a change.
    pub async fn await_verdict(&self, path: &Path) {
        while matches!(self.ask(Request::MayTell(path.into())).await, Err(libc::EBUSY)) {
            tokio::time::sleep(VERDICT_POLL).await;
        }
    }

    /// For when a rank stands still for a snapshot. An answer from before would hide the job's own changes too.
    pub fn forget_seen(&self) {
        self.told.answers.lock().unwrap().clear();
        self.fence.doubt();
    }
}
