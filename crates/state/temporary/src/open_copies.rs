//! Holds the temporary files that a moved rank uses against their originals on its first node.
//!
//! A keeper sees no `read` and no load from a mapping. So it asks after the fact: at intervals, and before the rank's
//! image or its success counts. A file is forgotten only after an answer to a question that followed its closing.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use crate::open_files::open_files;
use crate::{AgentPlan, Origin, Original, Request};

const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// The first node is asked about this many files at once.
const ASKED_MAX: usize = 1024;

#[derive(Default)]
pub struct OpenCopies {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    origin: Option<Origin>,
    copies: BTreeMap<PathBuf, OpenCopy>,
    /// Checks are numbered from one.
    begun: u64,
    passed: u64,
    demanded: u64,
}

struct OpenCopy {
    original: Original,
    /// The latest check that had begun when it was last opened.
    opened_in: u64,
}

impl OpenCopies {
    pub(crate) fn add(&self, origin: &Origin, original: Original) {
        let mut state = self.state.lock().unwrap();
        state.origin.get_or_insert_with(|| origin.clone());
        let (path, opened_in) = (original.path.clone().into(), state.begun);
        if state.copies.is_empty() {
            self.changed.notify_one();
        }
        state.copies.entry(path).or_insert(OpenCopy { original, opened_in }).opened_in = opened_in;
    }

    pub(crate) fn has(&self, path: &Path) -> bool {
        self.state.lock().unwrap().copies.contains_key(path)
    }

    /// Has all that the rank has read so far checked at once. It must stand still, or have ended.
    pub fn demand_check(&self) {
        let mut state = self.state.lock().unwrap();
        if !state.copies.is_empty() {
            state.demanded = state.begun + 1;
            self.changed.notify_one();
        }
    }

    /// Whether every check that was demanded has passed.
    pub fn are_checked(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.passed >= state.demanded || state.copies.is_empty()
    }

    /// Waits until a check is due, and makes it. An error is a clause about the rank, which must be stopped.
    pub fn check_next(&self, agent: &AgentPlan) -> Result<(), String> {
        let (origin, originals) = self.begin_check();
        let is_asked = |path: &Path| originals.contains_key(path);
        let open = open_files(std::process::id(), is_asked);
        for some in Vec::from_iter(originals.values().cloned()).chunks(ASKED_MAX) {
            let request = Request::Originals(origin.clone().into(), some.into());
            if let Some(path) = agent.ask::<Option<OsString>>(&request) {
                return Err(format!(
                    "it used {path:?}, which another process has changed or removed on the node \
                     that it has left; put that in the job's directory or under --files"
                ));
            }
        }
        let mut state = self.state.lock().unwrap();
        let (check, stands_still) = (state.begun, state.demanded == state.begun);
        for path in originals.keys() {
            let copy = state.copies.get(path).expect("only a check forgets a file");
            // Unless the rank stands still, an `open` that was allowed just before this check may not have run yet.
            if !open.contains_key(path) && copy.opened_in + u64::from(!stands_still) < check {
                state.copies.remove(path);
            }
        }
        state.passed = check;
        Ok(())
    }

    fn begin_check(&self) -> (Origin, BTreeMap<PathBuf, Original>) {
        let state = self.state.lock().unwrap();
        let state = self.changed.wait_while(state, |it| it.copies.is_empty()).unwrap();
        let may_wait = |state: &mut State| state.demanded <= state.begun;
        let (mut state, _) =
            self.changed.wait_timeout_while(state, CHECK_PERIOD, may_wait).unwrap();
        state.begun += 1;
        let originals = state.copies.iter().map(|(path, it)| (path.clone(), it.original.clone()));
        (state.origin.clone().expect("it came with the first file"), originals.collect())
    }
}
