//! Holds the temporary files that a moved rank uses against their originals on its first node.
//!
//! A keeper sees no `read` and no load from a mapping. So it asks after the fact: at intervals, and before the rank's
//! image or its success counts. A file is forgotten only after an answer to a question that followed its closing.
//! The closing of an input waits for that answer, since a script may change the file as soon as it hears of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use causeway_access::Claimant;
use causeway_watch::Progress;

use crate::open_files::open_files;
use crate::report::{Found, digest};
use crate::{AgentPlan, Answer, Application, Origin, Original, Request, Topic};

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
    start: Option<Box<dyn FnOnce() + Send>>,
    asker: Option<(Origin, Claimant)>,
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
    /// The rank's own files are opened and closed with no wait.
    is_written: bool,
    /// The threads whose `open` has been allowed, and may not have run yet.
    openers: BTreeSet<u32>,
}

impl OpenCopies {
    /// Has `start` called when there is a first file to check. Most ranks never have one.
    pub fn at_first(&self, start: impl FnOnce() + Send + 'static) {
        self.state.lock().unwrap().start = Some(Box::new(start));
    }

    pub(crate) fn add(
        &self,
        (origin, claimant): (&Origin, Claimant),
        original: Original,
        is_written: bool,
    ) {
        let mut state = self.state.lock().unwrap();
        state.start.take().into_iter().for_each(|start| start());
        state.asker.get_or_insert_with(|| (origin.clone(), claimant));
        let (path, opened_in) = (original.path.clone().into(), state.begun);
        if state.copies.is_empty() {
            self.changed.notify_one();
        }
        let new = OpenCopy { original, opened_in, is_written, openers: BTreeSet::new() };
        let copy = state.copies.entry(path).or_insert(new);
        (copy.opened_in, copy.is_written) = (opened_in, is_written);
    }

    pub(crate) fn note_opener(&self, path: &Path, thread: u32) {
        self.state.lock().unwrap().copies.get_mut(path).map(|it| it.openers.insert(thread));
    }

    /// Checks and forgets the inputs that are no longer open, while `thread` waits in its `close`. No file may be added meanwhile.
    pub(crate) fn check_closed(&self, thread: u32, agent: &AgentPlan) -> Result<(), String> {
        let mut state = self.state.lock().unwrap();
        let mut closed = BTreeSet::new();
        for (path, copy) in state.copies.iter_mut().filter(|(_, it)| !it.is_written) {
            copy.openers.retain(|&it| it != thread && Progress::of(it) != Progress::Returned);
            closed.extend(copy.openers.is_empty().then(|| path.clone()));
        }
        let Some(asker) = state.asker.as_ref().filter(|_| !closed.is_empty()).cloned() else {
            return Ok(());
        };
        drop(state);
        let open = open_files(std::process::id(), |path| closed.contains(path));
        closed.retain(|path| !open.contains_key(path));
        self.check(agent, &asker, &closed)?;
        self.state.lock().unwrap().copies.retain(|path, _| !closed.contains(path));
        Ok(())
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
        let (asker, paths) = self.begin_check();
        let open = open_files(std::process::id(), |path| paths.contains(path));
        self.check(agent, &asker, &paths)?;
        let mut state = self.state.lock().unwrap();
        let (check, stands_still) = (state.begun, state.demanded == state.begun);
        for path in &paths {
            let Some(copy) = state.copies.get(path) else { continue };
            // Unless the rank stands still, an `open` that was allowed just before this check may not have run yet.
            if !open.contains_key(path) && copy.opened_in + u64::from(!stands_still) < check {
                state.copies.remove(path);
            }
        }
        debug_assert!(
            state.passed <= check && state.demanded <= check + 1,
            "checks are out of order"
        );
        state.passed = check;
        Ok(())
    }

    fn begin_check(&self) -> ((Origin, Claimant), BTreeSet<PathBuf>) {
        let state = self.state.lock().unwrap();
        let state = self.changed.wait_while(state, |it| it.copies.is_empty()).unwrap();
        let may_wait = |state: &mut State| state.demanded <= state.begun;
        let (mut state, _) =
            self.changed.wait_timeout_while(state, CHECK_PERIOD, may_wait).unwrap();
        state.begun += 1;
        (
            state.asker.clone().expect("it came with the first file"),
            state.copies.keys().cloned().collect(),
        )
    }

    fn check(
        &self,
        agent: &AgentPlan,
        asker: &(Origin, Claimant),
        paths: &BTreeSet<PathBuf>,
    ) -> Result<(), String> {
        let original =
            |path: &Path| Some(self.state.lock().unwrap().copies.get(path)?.original.clone());
        for some in Vec::from_iter(paths).chunks(ASKED_MAX) {
            loop {
                let asked = Vec::from_iter(some.iter().filter_map(|it| original(it)));
                let request = Request::Originals(asker.0.clone().into(), asked.clone());
                let Some(path) = agent.ask::<Option<OsString>>(&request) else { break };
                // While this question was on its way, another check may have resealed the file, or seen it closed in time.
                let old = asked.iter().find(|it| it.path == path).and_then(|it| it.seal);
                let path = PathBuf::from(path);
                let new = self.reseal(agent, asker, &path);
                if (new.is_none() || new == old) && self.has(&path) {
                    return Err(format!(
                        "it used {path:?}, which another process has changed or removed on the node \
                         that it has left; put that in the job's directory or under --files"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Takes an input's new seal and permissions, if its original still has the same bytes and time, as after a `chmod`.
    fn reseal(
        &self,
        agent: &AgentPlan,
        &(ref origin, claimant): &(Origin, Claimant),
        path: &Path,
    ) -> Option<u64> {
        self.state.lock().unwrap().copies.get(path).filter(|it| !it.is_written)?;
        let topic =
            Topic { path: path.into(), digest: Some(digest(path).ok()?), ..Topic::default() };
        let no_claim = Application { claimant, freed: vec![], requests: vec![], is_first: false };
        let report = agent
            .ask::<Answer>(&Request::Claim(no_claim, Some((origin.clone(), topic).into())))
            .report?;
        let now = report
            .sighting(path)
            .filter(|it| report.is_equal && Found::at(path) == Some(it.found))?;
        now.pass_permissions(path).ok()?;
        self.state.lock().unwrap().copies.get_mut(path)?.original.seal = Some(now.seal);
        Some(now.seal)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::PermissionsExt;
    use std::os::unix::net::{UnixListener, UnixStream};
    use std::thread::ScopedJoinHandle;

    use causeway_access::{Claims, Grant};
    use causeway_wire::{HostId, JobId, NodeId, codec};

    use super::*;
    use crate::counted::seal;
    use crate::originals::Provenance;
    use crate::{Directories, Journal, Ruling, Ticket};

    /// Answers as an agent would, with what the first node has.
    fn answer(first_node: &Journal, mut keeper: UnixStream) {
        let frame = match codec::read::<(JobId, Request)>(&mut keeper).unwrap().1 {
            Request::Originals(_, originals) => {
                codec::frame(&first_node.reporter().find_changed(&originals))
            }
            Request::Claim(_, Some(asked)) => {
                let (verdict, brought) = (Ok(Grant::default()), Claims::default());
                let ruling = Ruling { released: vec![], verdict, brought };
                codec::frame(&Answer {
                    ruling,
                    report: Some(first_node.reporter().report(&asked.1)),
                })
            }
            _ => unreachable!("a check asks nothing else"),
        };
        keeper.write_all(&frame).unwrap();
    }

    #[test]
    fn two_checks_that_overlap_both_accept_an_inputs_new_mode() {
        let root = tempfile::tempdir().unwrap();
        let (path, named) = (root.path().join("table"), vec![root.path().into()]);
        let first_node =
            Journal::new(Directories { named, store: "s".into(), ..Default::default() });
        std::fs::write(&path, "old").unwrap();
        let original = Original {
            path: path.clone().into(),
            site: first_node
                .reporter()
                .report(&Topic { path: path.clone().into(), ..Topic::default() })
                .site,
            // A `chmod` within one tick of the clock might not break the real one.
            seal: Some(!seal(&path.metadata().unwrap())),
            provenance: Provenance::Staged,
        };
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o444)).unwrap();
        let origin = Origin {
            node: NodeId(HostId(1)),
            ticket: Ticket::issue(Directories::default(), &[0; 32]),
            pids: BTreeMap::new(),
            sites: vec![],
            began: None,
        };
        let (asker, copies) = ((origin, Claimant { member: 0, made_by: 1 }), OpenCopies::default());
        copies.add((&asker.0, asker.1), original, false);

        let agent = AgentPlan { socket: root.path().join("agent"), ..AgentPlan::default() };
        let listener = UnixListener::bind(&agent.socket).unwrap();
        let check = || copies.check(&agent, &asker, &BTreeSet::from([path.clone()]));
        let serve = |check: ScopedJoinHandle<_>| {
            listener.set_nonblocking(true).unwrap();
            while !check.is_finished() {
                listener.accept().into_iter().for_each(|(keeper, _)| answer(&first_node, keeper));
            }
            check.join().unwrap()
        };
        let verdicts = std::thread::scope(|scope| {
            // The first check's question waits until the second has run from start to end.
            let (first, (held, _)) = (scope.spawn(check), listener.accept().unwrap());
            let second = serve(scope.spawn(check));
            answer(&first_node, held);
            [serve(first), second]
        });
        assert_eq!(verdicts, [Ok(()), Ok(())]);
    }
}
