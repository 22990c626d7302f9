//! What a rank outside home finds at the paths that lie outside the job's directories.
//!
//! Home decides: it shows its directories, links, code and the targets of the user's links. The node's
//! own file stands in only if it describes the machine, or equals home's. Anything else fails, and home says so.

mod arrival;
mod copies;
mod filesystem;
mod numbers;
mod own;
mod reading;
mod sights;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use causeway_fence::Horizon;
use copies::LocalCopy;
pub use filesystem::ViewFilesystem;
use futures::future::{BoxFuture, Shared};
pub use own::OwnRoot;
use sights::Sights;

use super::agent::Agent;
use super::caller::{is_restorer, is_thread_of};
use super::knowledge::Asked;
use super::replies::waypoint;
use super::session::Session;
use crate::programs::{CodeFile, CodeLocation};
use crate::protocol::{Answer, Request, Stat};
use crate::sight::{Finding, Query, Sight, describes_machine, is_fixed, is_system};

/// How long the kernel may pass without asking through a path that no rank can change. It covers one program's start.
const TRUST_TIME: Duration = Duration::from_millis(100);
/// The same for the system's files, of whose changes home tells.
const SYSTEM_TRUST_TIME: Duration = Duration::from_millis(300);
const FOREVER: Duration = Duration::from_secs(1 << 32);

pub struct View {
    session: Arc<Session>,
    agent: Arc<Agent>,
    own: OwnRoot,
    /// Where other file systems are mounted. The way to them never waits for home.
    mount_points: Vec<PathBuf>,
    sights: Mutex<Sights>,
    copies: Mutex<HashMap<PathBuf, Arc<LocalCopy>>>,
    /// What only the node has, as far as home has been told.
    missed: Mutex<HashSet<PathBuf>>,
    landings: Mutex<HashMap<CodeFile, Shared<BoxFuture<'static, Option<CodeLocation>>>>>,
}

/// What is at a path.
#[derive(Clone)]
enum Node {
    Directory(Stat),
    Link(OsString),
    Code(Stat, CodeFile),
    /// It describes the machine.
    Own(Stat),
    /// With the attributes of home's file.
    Copy(Stat, Arc<LocalCopy>),
    /// It is read like a served file.
    Target,
}

/// Linux shows a memfd under such a name, which a keeper may then look up like any other.
fn is_memfd(path: &Path) -> bool {
    let name = path.as_os_str().as_encoded_bytes();
    name.starts_with(b"/memfd:") && name.ends_with(b" (deleted)")
}

fn error_number(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

impl View {
    pub fn new(
        session: Arc<Session>,
        agent: Arc<Agent>,
        own: OwnRoot,
        mount_points: Vec<PathBuf>,
    ) -> Arc<Self> {
        let (sights, copies, missed, landings) = Default::default();
        let view =
            Arc::new(Self { session, agent, own, mount_points, sights, copies, missed, landings });
        let observer = view.clone();
        view.session.on_system_change(move |paths| {
            for path in paths {
                observer
                    .sights
                    .lock()
                    .unwrap()
                    .outdate(path.into(), observer.session.fence.stamp());
            }
        });
        view
    }

    fn is_waypoint(&self, path: &Path) -> bool {
        self.mount_points.iter().any(|point| point.starts_with(path))
    }

    fn trust_time(&self, path: &Path, node: &Node) -> Duration {
        match node {
            Node::Copy(..) => Duration::ZERO,
            _ if self.is_waypoint(path) => FOREVER,
            _ if is_fixed(path) => SYSTEM_TRUST_TIME,
            _ if self.sights.lock().unwrap().is_alterable(path) => Duration::ZERO,
            _ => TRUST_TIME,
        }
    }

    fn horizon(&self, thread: u32) -> Horizon {
        self.session.horizon(thread)
    }

    async fn ask(&self, query: Query) -> Result<Answer, i32> {
        self.session.ask(Request::Outside(query)).await
    }

    /// Asks home about some paths, and gives its answer for the one that is `wanted`.
    async fn learn(self: &Arc<Self>, query: Query, wanted: &Path) -> Result<Sight, i32> {
        let asked = Asked::now(&self.session.fence);
        let Answer::Found(Finding::Trail { sights: trail, needed }) = self.ask(query).await? else {
            return Err(libc::EIO);
        };
        let needed: HashSet<_> = needed.into_iter().collect();
        let (mut sights, mut found) = (self.sights.lock().unwrap(), Err(libc::EIO));
        for (place, sight, is_alterable) in trail {
            if place == wanted {
                found = Ok(sight.clone());
            }
            if let (Sight::Code(_, code_file), true) = (&sight, needed.contains(&place)) {
                let (view, code_file) = (self.clone(), code_file.clone());
                tokio::spawn(async move { view.fetch_code(&code_file).await });
            }
            sights.learn(place.into(), sight, is_alterable, asked);
        }
        found
    }

    fn recall(&self, path: &Path, horizon: Horizon) -> Option<Sight> {
        self.sights.lock().unwrap().recall(path, horizon, Instant::now())
    }

    /// Asks home about a path, and about those that are likely to be wanted next.
    async fn renew(self: &Arc<Self>, path: &Path, horizon: Horizon) -> Result<Sight, i32> {
        let companions = self.sights.lock().unwrap().companions(path, horizon, Instant::now());
        let paths = companions.into_iter().chain([path.to_owned()]).map(OsString::from);
        self.learn(Query::Find(paths.collect()), path).await
    }

    /// What a thread may be told without asking home. A restorer gets the code that its rank was
    /// promised, and no message can have told it anything. The agent gets the code that it has just asked about.
    fn recall_for(&self, thread: u32, path: &Path, horizon: Horizon) -> Option<Sight> {
        let held = self.sights.lock().unwrap().held(path);
        let known = self.recall(path, horizon);
        if held.is_some() && is_thread_of(thread, self.agent.process()) {
            return held;
        } else if (held.is_some() || known.is_none()) && is_restorer(thread) {
            return held.or_else(|| self.recall(path, Horizon::default()));
        }
        known
    }

    async fn find(self: &Arc<Self>, thread: u32, path: &Path) -> Result<Node, i32> {
        if self.is_waypoint(path) {
            return Ok(Node::Directory(Stat { mode: libc::S_IFDIR | 0o755, ..waypoint(path) }));
        }
        if describes_machine(path) {
            return self.own.find(path).map_err(error_number);
        }
        if is_memfd(path) {
            return Err(libc::ENOENT);
        }
        let horizon = self.horizon(thread);
        if let Some(copy) = self.recall_copy(path, horizon).await {
            return Ok(copy);
        }
        let sight = match self.recall_for(thread, path, horizon) {
            Some(sight) => sight,
            None => self.renew(path, horizon).await?,
        };
        match sight {
            Sight::Directory { stat, .. } => Ok(Node::Directory(stat)),
            Sight::Link(contents) => Ok(Node::Link(contents)),
            Sight::Code(stat, code_file) => Ok(Node::Code(stat, code_file)),
            Sight::Target { .. } => Ok(Node::Target),
            Sight::Withheld => self.find_copy(path, horizon).await,
            Sight::Error(number) => {
                if number == libc::ENOENT {
                    self.report_miss(path).await;
                }
                Err(number)
            }
        }
    }

    /// The user may have put data on the node for the rank, and would wonder why it is not found.
    async fn report_miss(&self, path: &Path) {
        let is_data = !is_system(path) && self.own.find(path).is_ok() && !self.own.is_code(path);
        if is_data && self.missed.lock().unwrap().insert(path.into()) {
            let _ = self.ask(Query::Miss(path.into())).await;
        }
    }

    /// A directory's names, each with the file type bits of its mode.
    async fn list(&self, path: &Path) -> Result<BTreeMap<OsString, u32>, i32> {
        if describes_machine(path) {
            return Ok(self.own.list(path));
        }
        let known = self.recall(path, Horizon::default());
        if let Some(Sight::Directory { listing: Some(names), .. }) = known {
            return Ok(names.into_iter().collect());
        }
        let mut own = if is_system(path) { BTreeMap::new() } else { self.own.list(path) };
        let inner = self.mount_points.iter().filter_map(|point| point.strip_prefix(path).ok());
        let inner: BTreeMap<OsString, _> =
            inner.filter_map(|rest| Some((rest.iter().next()?.into(), libc::S_IFDIR))).collect();
        own.extend(inner.clone());
        let (mut names, mut next) = (BTreeMap::new(), Some(0));
        while let Some(position) = next {
            let own = own.keys().cloned().collect();
            match self.ask(Query::List { path: path.into(), own, position }).await {
                Ok(Answer::Found(Finding::Names(page, further))) => {
                    names.extend(page);
                    next = further;
                }
                Err(libc::ENOENT) => return Ok(inner),
                other => return Err(other.err().unwrap_or(libc::EIO)),
            }
        }
        names.extend(own.into_iter().filter(|(name, _)| describes_machine(&path.join(name))));
        Ok(names)
    }
}
