//! Keeps each job's latest recording for `causeway plan`, a file a job. The loss of one costs only a forecast, so
//! they are neither in the log nor synced.

use std::path::{Path, PathBuf};
use std::{fs, io};

use causeway_membership_driver::recordings::{BYTES_MAX, RecordingRequest, SERVICE};
use causeway_mesh::{Mesh, Stream};
use causeway_wire::JobId;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::Gauges;

/// The oldest go first. They share a disk with the log.
const FILES_MAX: usize = 512;
const TOTAL_BYTES_MAX: u64 = 2 * BYTES_MAX as u64;

pub async fn serve(mesh: Mesh, directory: PathBuf, gauges: watch::Receiver<Gauges>) {
    let mut listener = mesh.listen_to_readers_too(SERVICE);
    loop {
        let stream = listener.accept().await;
        if crate::daemon::is_at_home(stream.peer(), causeway_wire::Role::Operator) {
            tokio::spawn(answer(stream, directory.clone(), gauges.clone()));
        } else {
            stream.abort();
        }
    }
}

async fn answer(
    stream: Stream,
    directory: PathBuf,
    gauges: watch::Receiver<Gauges>,
) -> io::Result<()> {
    let peer = stream.peer();
    let commands = |job| {
        let console = gauges.borrow().jobs.as_ref().and_then(|all| Some(all.get(&job)?.console()));
        console.is_some_and(|console| peer.commands_job_of(console))
    };
    let (mut reader, mut writer) = stream.messages();
    let found = match reader.expect().await? {
        RecordingRequest::Fetch(job) if peer.sees_all_jobs() => {
            spawn_blocking(move || fs::read(directory.join(job.to_string())).ok()).await?
        }
        RecordingRequest::Keep(job, bytes) if commands(job) => {
            if let Err(error) = spawn_blocking(move || keep(&directory, job, &bytes)).await? {
                tracing::info!(%job, %error, "a recording was not kept");
            }
            None
        }
        RecordingRequest::Fetch(_) | RecordingRequest::Keep(..) => None,
    };
    writer.send(&found).await
}

fn keep(directory: &Path, job: JobId, bytes: &[u8]) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let draft = directory.join(format!("{job}.{:x}", rand::random::<u32>()));
    let written =
        fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, directory.join(job.to_string())));
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    prune(directory, FILES_MAX, TOTAL_BYTES_MAX)
}

fn prune(directory: &Path, files_max: usize, bytes_max: u64) -> io::Result<()> {
    let describe = |entry: fs::DirEntry| {
        let facts = entry.metadata().ok()?;
        Some((facts.modified().ok()?, facts.len(), entry.path()))
    };
    let mut files = Vec::from_iter(fs::read_dir(directory)?.flatten().filter_map(describe));
    files.sort_unstable();
    let mut total = 0;
    for (newer, (_, bytes, path)) in files.into_iter().rev().enumerate() {
        total += bytes;
        if newer >= files_max || total > bytes_max {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn the_oldest_go_when_there_are_too_many_or_too_large_ones() {
        let directory = tempfile::tempdir().unwrap();
        let path = |age: u64| directory.path().join(age.to_string());
        for age in 0..5 {
            let file = fs::File::create(path(age)).unwrap();
            file.set_len(10).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(100 - age)).unwrap();
        }
        let left = |files_max, bytes_max| {
            prune(directory.path(), files_max, bytes_max).unwrap();
            Vec::from_iter((0..5).filter(|&age| path(age).exists()))
        };
        assert_eq!(left(4, 100), [0, 1, 2, 3]);
        assert_eq!(left(4, 29), [0, 1]);
    }
}
