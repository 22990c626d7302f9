//! Sorts the job's temporary directories into those that its nodes share, which are served, and each host's own.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_agent::console::{Sight, TemporaryQuestion};
use causeway_files::Marker;
use causeway_mesh::Mesh;
use causeway_wire::Seat;
use futures::future::try_join_all;

use crate::claims::ask_node;
use crate::options::{Options, Part};

/// Every process of a machine uses these, so they are never opened to a cloud.
const SYSTEMS: [&str; 4] = ["/", "/tmp", "/var/tmp", "/dev/shm"];

/// A node that is silent for longer has proved nothing.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);

/// The absolute paths of each program's `$TMPDIR`.
pub fn of_programs(environment: &[(OsString, OsString)], parts: &[Part]) -> Vec<PathBuf> {
    let of_part = |part: &Part| {
        let (_, path) = environment.iter().chain(&part.env).rfind(|(name, _)| name == "TMPDIR")?;
        std::path::absolute(path).ok()
    };
    parts.iter().filter_map(of_part).collect()
}

/// The canonical paths of those `temporary` directories in which every first node finds a file that this machine has
/// just made. Ranks that began with different directories under one path must never be given one.
pub async fn shared(
    mesh: &Mesh,
    options: &Options,
    temporary: &[PathBuf],
    seats: &[Seat],
) -> Vec<PathBuf> {
    let own = options.scratch.iter().map(PathBuf::as_path).chain(SYSTEMS.map(Path::new));
    let own: Vec<_> = own.flat_map(Path::canonicalize).collect();
    let mut candidates: BTreeSet<_> = temporary.iter().flat_map(|it| it.canonicalize()).collect();
    candidates.retain(|path| path.is_dir() && !own.contains(path));
    if candidates.is_empty() || seats.is_empty() || own_files_will_do(options) {
        return Vec::new();
    }
    let marker = Marker::place(candidates.iter());
    let nodes: BTreeSet<_> = seats.iter().map(|seat| seat.node).collect();
    let question = TemporaryQuestion::Sees(marker.shares.clone());
    let asked =
        try_join_all(nodes.into_iter().map(|node| ask_node::<Sight>(mesh, node, &question)));
    let Ok(Ok(sights)) = tokio::time::timeout(ANSWER_TIME_MAX, asked).await else {
        return Vec::new();
    };
    // A job on one node, whose `run` is there too, finds the marker on that node's own disk.
    let this_machine = rustix::system::uname();
    let is_another = |sight: &Sight| sight.host_name != this_machine.nodename().to_bytes();
    candidates.retain(|path| sights.iter().all(|it| it.seen.iter().any(|seen| seen == path)));
    candidates.into_iter().filter(|_| sights.iter().any(is_another)).collect()
}

fn own_files_will_do(options: &Options) -> bool {
    options.scratch.iter().any(|path| path == Path::new("/"))
}
