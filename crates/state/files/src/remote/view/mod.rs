//! What a rank outside home finds at the paths that lie outside the job's directories.
//!
//! Home decides: it shows its directories, links, code and the targets of the user's links. The node's
//! own file stands in only where home has none or an equal one. Anything else fails, and home says so.

mod arrival;
mod filesystem;
mod numbers;
mod own;
mod sights;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use filesystem::ViewFilesystem;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
pub use own::OwnRoot;
use sights::Sights;

use super::agent::Agent;
use super::replies::waypoint;
use super::session::Session;
use crate::programs::{Cargo, Landed};
use crate::protocol::{Answer, MountRequest, Request, Stat};
use crate::sight::{Finding, Fingerprint, Query, Sight, is_system, is_under};

/// How long the kernel may pass through a path without asking. It covers one program's start.
const TRUST_TIME: Duration = Duration::from_millis(100);
const FOREVER: Duration = Duration::from_secs(1 << 32);

/// These describe the machine, its network and its users, so a node's own come first.
const SETTINGS: [&str; 3] = ["/etc", "/var/cache", "/var/db"];

pub struct View {
    session: Arc<Session>,
    agent: Arc<Agent>,
    own: OwnRoot,
    /// Where other file systems are mounted. The way to them never waits for home.
    mount_points: Vec<PathBuf>,
    sights: Mutex<Sights>,
    landings: Mutex<HashMap<Cargo, Shared<BoxFuture<'static, Option<Landed>>>>>,
}

/// What is at a path.
#[derive(Clone)]
enum Node {
    Directory(Stat),
    Link(OsString),
    Code(Stat, Cargo),
    Own(Stat),
    /// It is read like a served file.
    Target,
}

fn error_number(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

fn is_setting(path: &Path) -> bool {
    is_under(path, &SETTINGS) && !is_system(path)
}

impl View {
    pub fn new(
        session: Arc<Session>,
        agent: Arc<Agent>,
        own: OwnRoot,
        mount_points: Vec<PathBuf>,
    ) -> Arc<Self> {
        let (sights, landings) = Default::default();
        Arc::new(Self { session, agent, own, mount_points, sights, landings })
    }

    fn is_waypoint(&self, path: &Path) -> bool {
        self.mount_points.iter().any(|point| point.starts_with(path))
    }

    fn trust_time(&self, path: &Path) -> Duration {
        if self.is_waypoint(path) || is_system(path) { FOREVER } else { TRUST_TIME }
    }

    async fn ask(&self, query: Query) -> Result<Answer, i32> {
        self.session.ask(Request::Outside(query)).await
    }

    /// Asks home about some paths, and gives its answer for the one that is `wanted`.
    async fn learn(self: &Arc<Self>, query: Query, wanted: &Path) -> Result<Sight, i32> {
        let asked = (Instant::now(), self.session.fence.stamp());
        let Answer::Found(Finding::Trail { sights: trail, needed }) = self.ask(query).await? else {
            return Err(libc::EIO);
        };
        let needed: HashSet<_> = needed.into_iter().collect();
        let (mut sights, mut found) = (self.sights.lock().unwrap(), Err(libc::EIO));
        for (place, sight) in trail {
            if place == wanted {
                found = Ok(sight.clone());
            }
            if let (Sight::Code(_, cargo), true) = (&sight, needed.contains(&place)) {
                let (view, cargo) = (self.clone(), cargo.clone());
                tokio::spawn(async move { view.land(&cargo).await });
            }
            sights.learn(place.into(), sight, asked);
        }
        found
    }

    fn recall(&self, path: &Path) -> Option<Sight> {
        self.sights.lock().unwrap().recall(path, &self.session.fence, Instant::now())
    }

    async fn sight(self: &Arc<Self>, path: &Path) -> Result<Sight, i32> {
        if let Some(sight) = self.recall(path) {
            return Ok(sight);
        }
        let companions = self.sights.lock().unwrap().companions(path, Instant::now());
        let paths = companions.into_iter().chain([path.to_owned()]).map(OsString::from);
        self.learn(Query::Find(paths.collect()), path).await
    }

    async fn find(self: &Arc<Self>, path: &Path) -> Result<Node, i32> {
        if self.is_waypoint(path) {
            return Ok(Node::Directory(Stat { mode: libc::S_IFDIR | 0o755, ..waypoint(path) }));
        }
        if let Some(own) = is_setting(path).then(|| self.own.find(path).ok()).flatten() {
            return Ok(own);
        }
        match self.sight(path).await? {
            Sight::Directory { stat, .. } => Ok(Node::Directory(stat)),
            Sight::Link(contents) => Ok(Node::Link(contents)),
            Sight::Code(stat, cargo) => Ok(Node::Code(stat, cargo)),
            Sight::Target { .. } => Ok(Node::Target),
            Sight::Error(number) if self.hides_own(path) => Err(number),
            Sight::Error(number) => self.own.find(path).map_err(|_| number),
            Sight::Withheld => self.equal_copy(path).await,
        }
    }

    /// The node's own code would come before home's in some search path, so it is not shown.
    fn hides_own(&self, path: &Path) -> bool {
        is_system(path) || self.own.is_code(path)
    }

    async fn equal_copy(self: &Arc<Self>, path: &Path) -> Result<Node, i32> {
        let (view, place) = (self.clone(), path.to_owned());
        let own = tokio::task::spawn_blocking(move || view.own.fingerprint(&place).ok());
        let own: Option<(Stat, Fingerprint)> = own.await.map_err(|_| libc::EIO)?;
        self.ask(Query::Want { path: path.into(), own: own.map(|own| own.1) }).await?;
        own.map(|(stat, _)| Node::Own(stat)).ok_or(libc::EIO)
    }

    /// A directory's names, each with the file type bits of its mode.
    async fn list(&self, path: &Path) -> Result<BTreeMap<OsString, u32>, i32> {
        if let Some(Sight::Directory { listing: Some(names), .. }) = self.recall(path) {
            return Ok(names.into_iter().collect());
        }
        let mut names = if is_system(path) { BTreeMap::new() } else { self.own.list(path) };
        let inner = self.mount_points.iter().filter_map(|point| point.strip_prefix(path).ok());
        names.extend(inner.filter_map(|rest| Some((rest.iter().next()?.into(), libc::S_IFDIR))));
        if is_setting(path) && !names.is_empty() {
            return Ok(names);
        }
        let (mut homes, mut next) = (BTreeMap::new(), Some(0));
        while let Some(position) = next {
            let own = names.keys().cloned().collect();
            match self.ask(Query::List { path: path.into(), own, position }).await {
                Ok(Answer::Found(Finding::Names(page, further))) => {
                    homes.extend(page);
                    next = further;
                }
                Err(libc::ENOENT) => return Ok(names),
                other => return Err(other.err().unwrap_or(libc::EIO)),
            }
        }
        Ok(homes)
    }

    /// Has the agent find or fetch a file with the contents of home's, once.
    async fn land(&self, cargo: &Cargo) -> Option<Landed> {
        let (agent, wanted) = (self.agent.clone(), cargo.clone());
        let land = async move {
            loop {
                let stream = agent.connect(|job| MountRequest::Code(job, wanted.clone())).await;
                match causeway_mesh::MessageReader::new(stream).expect().await {
                    Ok(landed) => return landed,
                    Err(_) => tokio::time::sleep(super::agent::RETRY_DELAY).await,
                }
            }
        };
        let landing = self
            .landings
            .lock()
            .unwrap()
            .entry(cargo.clone())
            .or_insert_with(|| land.boxed().shared())
            .clone();
        landing.await
    }

    async fn open_code(&self, cargo: &Cargo) -> Result<File, i32> {
        // The store may have dropped it since, or an upgrade of the node replaced it.
        for _ in 0..2 {
            let opened = match self.land(cargo).await {
                Some(Landed::InPlace) => self.own.open(cargo.path()).ok(),
                Some(Landed::Stored(place)) => self.own.open(place.as_ref()).ok(),
                None => None,
            };
            match opened.filter(|file| {
                file.metadata().is_ok_and(|file| file.size() == cargo.content().size)
            }) {
                Some(file) => return Ok(file),
                None => self.landings.lock().unwrap().remove(cargo),
            };
        }
        self.sights.lock().unwrap().forget(cargo.path());
        Err(libc::ESTALE)
    }
}
