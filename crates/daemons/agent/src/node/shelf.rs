//! The images of jobs that have left this node through no fault of their own, until a command gathers them.
//!
//! | Name under `shelf` | Holds |
//! |---|---|
//! | A job's id | A link to the name that its images would get, for an agent that returns after the job has gone |
//! | `job-` and its first console's id | Its images. Emptied registrars give a job's own id to another |

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::timing::SHELF_LIFE;
use causeway_membership::{ImageId, Job};
use causeway_mesh::Stream;
use causeway_mover::{Mover, read_message, write_message};
use causeway_wire::{HostId, JobId};
use serde::{Deserialize, Serialize};

use super::Node;
use super::images::passage;

pub const SERVICE: &str = "shelf";

const SWEEP_PERIOD: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub job: JobId,
    pub first_console: HostId,
    /// With none, the job's images are needed no more.
    pub image: Option<ImageId>,
}

pub struct Shelf(PathBuf);

fn name_of(first_console: HostId) -> PathBuf {
    format!("job-{:016x}", first_console.0).into()
}

impl Shelf {
    pub fn open(state: &Path) -> io::Result<Self> {
        let directory = state.join("shelf");
        fs::create_dir_all(&directory)?;
        let swept = directory.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(SWEEP_PERIOD).await;
                if shelved_jobs(&swept).next().is_some() {
                    let swept = swept.clone();
                    // The next sweep tries again.
                    let _ = tokio::task::spawn_blocking(move || {
                        let disk = rustix::fs::statvfs(&swept)?;
                        sweep(&swept, disk.f_bavail.saturating_mul(disk.f_frsize))
                    })
                    .await;
                }
            }
        });
        Ok(Self(directory))
    }

    fn link(&self, job: JobId) -> PathBuf {
        self.0.join(job.0.to_string())
    }

    /// For a job that has come to this node, before its first image.
    pub fn reserve(&self, job: &Job) -> io::Result<()> {
        let (link, name) = (self.link(job.id()), name_of(job.spec().console));
        if link.read_link().is_ok_and(|known| known == name) {
            return Ok(());
        }
        self.forget(job.id());
        fs::create_dir_all(&self.0)?;
        std::os::unix::fs::symlink(name, link)
    }

    pub fn forget(&self, job: JobId) {
        let _ = fs::remove_file(self.link(job));
    }

    /// The images also stay where they are.
    pub fn put(&self, mover: &Mover, job: JobId, images: &[ImageId]) -> io::Result<()> {
        let directory = self.0.join(self.link(job).read_link()?);
        mover.link_images(images.iter().map(|&image| passage(job, image)), &directory)
    }
}

fn shelved_jobs(shelf: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = shelf.read_dir().into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path())
}

/// Removes what is too old, and the oldest of the rest until they take no more room than they leave free.
fn sweep(shelf: &Path, free_bytes: u64) -> io::Result<()> {
    let mut jobs = Vec::new();
    for path in shelved_jobs(shelf) {
        let bytes: u64 =
            path.read_dir()?.flat_map(|file| file?.metadata()).map(|it| it.len()).sum();
        jobs.push((path.metadata()?.modified()?.elapsed().unwrap_or_default(), bytes, path));
    }
    jobs.sort_unstable();
    let mut room = free_bytes.saturating_add(jobs.iter().map(|job| job.1).sum()) / 2;
    for (age, bytes, path) in jobs {
        match room.checked_sub(bytes).filter(|_| age < SHELF_LIFE) {
            Some(rest) => room = rest,
            None => fs::remove_dir_all(path)?,
        }
    }
    Ok(())
}

/// Answers one stream from a command.
pub async fn serve(node: Rc<Node>, mut stream: Stream) -> anyhow::Result<()> {
    let Order { job, first_console, image } = read_message(&mut stream).await?;
    anyhow::ensure!(
        stream.peer().commands_job_of(first_console),
        "a stranger asked for shelved images"
    );
    let directory = node.shelf.0.join(name_of(first_console));
    if let Some(image) = image {
        let found = directory.exists().then(|| passage(job, image));
        let found = found.ok_or_else(|| "it has kept none of the job's images".into());
        node.mover.with_images_in(&directory).supply_image(found, None, &mut stream).await?;
    } else {
        // A sweep removes what is left.
        let _ = tokio::task::spawn_blocking(|| fs::remove_dir_all(directory)).await;
        write_message(&mut stream, &true).await?;
    }
    // The peer closes the stream once it has read all.
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_sweep_bounds_the_age_and_the_room_of_shelved_images() {
        let shelf = tempfile::tempdir().unwrap();
        let jobs = [Duration::ZERO, SHELF_LIFE / 2, SHELF_LIFE].map(|age| {
            let job = shelf.path().join(format!("job-{age:?}"));
            fs::create_dir(&job).unwrap();
            fs::write(job.join("image"), [0; 100]).unwrap();
            fs::File::open(&job).unwrap().set_modified(SystemTime::now() - age).unwrap();
            job
        });
        for (free_bytes, left) in [(1000, [true, true, false]), (199, [true, false, false])] {
            sweep(shelf.path(), free_bytes).unwrap();
            assert_eq!(jobs.each_ref().map(|job| job.exists()), left);
        }
    }
}
