//! A host's own disk: ext4 on a loop device, whose file the supervisor serves from memory at a rate.
//!
//! The rate is below the file system, as a real disk's is. So a write lands in the page cache, and
//! `fsync` and the kernel's write-back wait for the disk.
//!
//! Only the host mounts the ext4. Unmounting writes to the disk, so a supervisor that held the last
//! such mount would wait for itself as it died, and could not be killed.

mod schedule;
mod server;

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, ensure};
use fuser::{Config, Session, SessionACL};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mount::MountFlags;

use self::schedule::Schedule;
use self::server::Server;
use crate::tool::{MKFS, MOUNT};
use crate::{namespace, thread};

const FUSE_DEVICE: &str = "/dev/fuse";
const LOOP_CONTROL: &str = "/dev/loop-control";

/// Says why this user or machine cannot have such disks.
pub fn check_needs() -> anyhow::Result<()> {
    let advice = "--disk-mb-per-s needs root, FUSE and loop devices";
    ensure!(rustix::process::geteuid().is_root(), advice);
    for device in [FUSE_DEVICE, LOOP_CONTROL] {
        open_device(device).context(advice)?;
    }
    [MKFS, MOUNT].into_iter().try_for_each(|tool| tool.find().map(drop))
}

fn open_device(path: &str) -> anyhow::Result<File> {
    let device = File::options().read(true).write(true).open(path);
    device.with_context(|| format!("cannot open {path}"))
}

pub struct Disk {
    schedule: Arc<Mutex<Schedule>>,
}

impl Disk {
    /// Serves an empty file system as the file `image`, from a thread on `cores`, for as long as this
    /// process lives. Only the calling thread, and what it starts, see that file.
    pub fn start(image: &Path, bytes: u64, mb_per_s: f64, cores: &[usize]) -> anyhow::Result<Self> {
        let memory = File::from(memfd_create("disk", MemfdFlags::CLOEXEC)?);
        memory.set_len(bytes)?;
        let path = format!("/proc/{}/fd/{}", std::process::id(), memory.as_raw_fd());
        MKFS.run(&["-q", "-b4096", "-m0", "-Elazy_itable_init,lazy_journal_init", &path], "")?;

        File::create(image)?;
        namespace::take_own_mounts()?;
        let device = open_device(FUSE_DEVICE)?;
        let descriptor = device.as_raw_fd();
        let options = format!("fd={descriptor},rootmode=100600,user_id=0,group_id=0,allow_other");
        let options = std::ffi::CString::new(options)?;
        rustix::mount::mount("disk", image, "fuse", MountFlags::empty(), &*options)
            .context("cannot mount its disk's file")?;
        let schedule = Arc::new(Mutex::new(Schedule::new(mb_per_s)));
        let server = Server::new(memory, bytes, Arc::clone(&schedule));
        let session = Session::from_fd(server, device.into(), SessionACL::All, Config::default())?;
        let cores = cores.to_vec();
        thread::start_hardware("disk", move || {
            if let Err(error) = namespace::pin(&cores).and_then(|()| session.run()) {
                eprintln!("a disk stopped: {error}");
            }
        })?;
        Ok(Self { schedule })
    }

    pub fn set_rate(&self, mb_per_s: f64) {
        thread::lock(&self.schedule).mb_per_s = mb_per_s;
    }
}

/// Mounts a [`Disk`]'s `image` on `state`. The loop device is freed with the mount.
pub fn mount(image: &Path, state: &Path) -> anyhow::Result<()> {
    // With `discard`, a deleted file gives its memory back.
    let options = "-oloop,discard,noinit_itable";
    MOUNT.run(&[Path::new("-text4"), Path::new(options), image, state], "")?;
    fs::remove_dir(state.join("lost+found"))?;
    Ok(fs::set_permissions(state, Permissions::from_mode(0o700))?)
}
