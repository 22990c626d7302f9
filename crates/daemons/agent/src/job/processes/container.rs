//! The namespaces that a rank has of its own.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use causeway_membership::CopyId;
use causeway_temporary::Directories;
use causeway_watch::container::{Container, have_different, monitored};

use super::Processes;
use super::ties::parent;
use crate::job::setup::Setting;

impl Processes {
    /// What a new copy of this rank must be started in, or why there can be none.
    pub async fn container(
        &self,
        copy: CopyId,
        setting: &Setting,
        temporary: &Directories,
    ) -> Result<Option<Container>, String> {
        let find = || {
            let (table, first) = (self.table(), self.rank_pid(copy)?);
            let process = table.get(&copy)?;
            // The parent is its keeper or its restorer.
            let pair = [monitored(first).unwrap_or(first), parent(first)?];
            Some((
                pair,
                parent(process.pid?)?,
                process.tag().restored,
                process.tag().container.clone(),
            ))
        };
        let Some((pair @ [rank, _], keeper, is_restored, first)) = find() else {
            return Ok(None);
        };
        let lost = [("net", "a network"), ("ipc", "System V keys")];
        if let Some((_, what)) = lost.into_iter().find(|(kind, _)| have_different(kind, pair)) {
            return Err(format!("it has {what} of its own, which a copy would lose"));
        }
        if !is_restored && have_different("pid", pair) {
            return Err("it has pids of its own, which a copy would lose".into());
        }
        if !(first.is_some() || have_different_mounts(pair) || have_different("user", pair)) {
            return Ok(None);
        }
        let jobs = setting.context.shares.iter().map(|share| share.path());
        let agents = [self.scope.node.state.directory(), &self.scope.node.library_directory];
        let shared = temporary
            .common
            .iter()
            .chain(&temporary.named)
            .map(Path::new)
            .chain(jobs)
            .chain(agents);
        let shared = Vec::from_iter(shared.filter(|it| it.parent().is_some()).map(Path::to_owned));
        // The way to its files may lead through a mount that this thread serves.
        let examine =
            move || Container::of(rank, keeper, &Vec::from_iter(shared.iter().map(|it| &**it)));
        let found =
            tokio::task::spawn_blocking(examine).await.map_err(|error| error.to_string())??;
        Ok(Some(first.iter().fold(found, Container::made_from)))
    }
}

/// Anybody may read this. Mounts have other numbers in each namespace, and other paths after a `chroot`.
fn have_different_mounts(pids: [u32; 2]) -> bool {
    let first_mount = |pid| {
        // The kernel works out only as many lines as are read.
        let table =
            BufReader::with_capacity(64, File::open(format!("/proc/{pid}/mountinfo")).ok()?);
        Some(table.split(b'\n').next().and_then(Result::ok))
    };
    matches!(pids.map(first_mount), [Some(own), Some(given)] if own != given)
}
