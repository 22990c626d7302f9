//! The node's own copy of a file that home does not serve. It stands in as far as home finds it equal.
//!
//! Each part is compared before it is first read, so a data set of terabytes costs only what is read of it.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use causeway_fence::Horizon;
use tokio::sync::Mutex;

use super::{Node, View, error_number};
use crate::protocol::{Answer, Stat};
use crate::remote::knowledge::{Asked, TRUST_TIME};
use crate::sight::{Finding, Fingerprint, Query};

pub struct LocalCopy {
    path: PathBuf,
    compared: Mutex<Option<Compared>>,
}

#[derive(Clone)]
struct Compared {
    own: Stat,
    homes: Stat,
    /// Whether any further change at home will give the file another version.
    has_settled: bool,
    asked: Asked,
    /// The kernel may hold pages of these, so they must go on being equal.
    parts: BTreeMap<u64, Fingerprint>,
}

pub struct OpenCopy {
    pub copy: Arc<LocalCopy>,
    pub file: Arc<File>,
}

impl LocalCopy {
    /// Home's attributes, if the last comparison was of this version and still holds.
    async fn recall(&self, own: &Stat, horizon: Horizon) -> Option<Option<Stat>> {
        let compared = self.compared.lock().await;
        let known = compared.as_ref().filter(|known| known.own.version() == own.version())?;
        Some(known.asked.is_current(horizon).then_some(known.homes))
    }
}

impl View {
    /// The copy at a path, if home need not be asked about it.
    pub(super) async fn recall_copy(&self, path: &Path, horizon: Horizon) -> Option<Node> {
        let (copy, homes) = self.known_copy(path, horizon).await?;
        Some(Node::Copy(homes?, copy))
    }

    async fn known_copy(
        &self,
        path: &Path,
        horizon: Horizon,
    ) -> Option<(Arc<LocalCopy>, Option<Stat>)> {
        let copy = self.copies.lock().unwrap().get(path)?.clone();
        let own = Stat::from(&self.own.open(path).ok()?.metadata().ok()?);
        let homes = copy.recall(&own, horizon).await?;
        Some((copy, homes))
    }

    /// Fails the job unless the node has a copy of home's size and beginning, or the same link.
    pub(super) async fn find_copy(&self, path: &Path, horizon: Horizon) -> Result<Node, i32> {
        if let Ok(Node::Link(own)) = self.own.find(path) {
            match self.ask(Query::WantLink { path: path.into(), own: own.clone() }).await {
                // Home has a file there, which the link's target may equal.
                Err(libc::EINVAL) => {}
                compared => return compared.map(|_| Node::Link(own)),
            }
        }
        let is_regular = |file: &File| file.metadata().is_ok_and(|file| file.is_file());
        let Some(file) = self.own.open(path).ok().filter(is_regular) else {
            let refused = self.ask(Query::Want { path: path.into(), own: Vec::new() }).await;
            return Err(refused.err().unwrap_or(libc::EIO));
        };
        let copy = match self.known_copy(path, horizon).await {
            Some((copy, _)) => copy,
            None => Arc::new(LocalCopy { path: path.into(), compared: Mutex::default() }),
        };
        let open = OpenCopy { copy, file: file.into() };
        let homes = self.compare(&open, 0..1, horizon).await?;
        self.copies.lock().unwrap().insert(path.into(), open.copy.clone());
        Ok(Node::Copy(homes, open.copy))
    }

    /// Fails the job unless these bytes, and all that were read before, are still home's.
    pub(super) async fn compare(
        &self,
        OpenCopy { copy, file }: &OpenCopy,
        bytes: Range<u64>,
        horizon: Horizon,
    ) -> Result<Stat, i32> {
        let mut compared = copy.compared.lock().await;
        let own = Stat::from(&file.metadata().map_err(error_number)?);
        let intact = compared.as_ref().filter(|known| known.own.version() == own.version());
        let mut wanted: Vec<_> = Fingerprint::parts(own.size, bytes).collect();
        match intact {
            Some(known) => wanted.retain(|part| !known.parts.contains_key(part)),
            None => wanted.extend(compared.iter().flat_map(|known| known.parts.keys())),
        }
        if let Some(known) = intact.filter(|it| wanted.is_empty() && it.asked.is_current(horizon)) {
            return Ok(known.homes);
        }
        let file = file.clone();
        let hash =
            move || wanted.into_iter().map(|at| Ok((at, Fingerprint::of(&file, at)?))).collect();
        let hashed: std::io::Result<Vec<_>> =
            tokio::task::spawn_blocking(hash).await.map_err(|_| libc::EIO)?;
        let new = hashed.map_err(error_number)?;
        let old = || compared.iter().flat_map(|known| known.parts.clone());
        let asked = Asked::now(&self.session.fence);
        let (mut homes, mut has_settled) =
            self.offer(&copy.path, old().take(1).chain(new.clone())).await?;
        let has_changed = |known: &Compared| {
            known.parts.len() > 1
                && (!known.has_settled || known.homes.version() != homes.version())
        };
        if compared.as_ref().is_some_and(has_changed) {
            (homes, has_settled) = self.offer(&copy.path, old().chain(new.clone())).await?;
        }
        let parts = old().chain(new).collect();
        *compared = Some(Compared { own, homes, has_settled, asked, parts });
        Ok(homes)
    }

    async fn offer(
        &self,
        path: &Path,
        parts: impl Iterator<Item = (u64, Fingerprint)>,
    ) -> Result<(Stat, bool), i32> {
        match self.ask(Query::Want { path: path.into(), own: parts.collect() }).await? {
            Answer::Found(Finding::Equal { stat, has_settled }) => Ok((stat, has_settled)),
            _ => Err(libc::EIO),
        }
    }

    /// Goes on comparing a copy while it is open, since the kernel reads its pages without asking.
    pub(super) async fn watch_copy(self: Arc<Self>, open: Weak<OpenCopy>) {
        loop {
            tokio::time::sleep(TRUST_TIME).await;
            let Some(open) = open.upgrade() else { return };
            if self.compare(&open, 0..0, Horizon::default()).await.is_err() {
                return;
            }
        }
    }
}
