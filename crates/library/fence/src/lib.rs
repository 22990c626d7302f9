//! Orders a node's messages with its file calls, through one page that its mount, agent and ranks share.
//!
//! Together the two rules give release consistency, with a message as the release and its arrival
//! as the acquire:
//!
//! - Nothing leaves the node before the changes that were made there earlier are home. The mount
//!   *raises* the fence before it reports such a change as done, and *settles* it on home's word.
//! - What the mount has learnt from home is in doubt once the node has *heard* from elsewhere. For each
//!   rank that counts from its next call of the library, which moves its [`Horizon`].
#![allow(unsafe_code)]

mod horizons;

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use causeway_wire::JobId;
use horizons::Horizons;
pub use horizons::{Horizon, Waits};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex;

/// Two of the kernel's pages.
const PAGE_BYTES: usize = 8192;
const _: () = assert!(size_of::<Words>() <= PAGE_BYTES);

/// A count of the node's changes to files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

/// When a question was put to home, in an order shared with what the node hears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(u64);

#[repr(C)]
struct Words {
    raised: AtomicU64,
    settled: AtomicU64,
    /// The highest mark that somebody waits for.
    wanted: AtomicU64,
    holds: AtomicU64,
    failed: AtomicU32,
    has_mappings: AtomicU32,
    refreshes_asked: AtomicU32,
    refreshes_done: AtomicU32,
    horizons: Horizons,
    /// The library in a stored image knows none of the words from here on.
    is_saving: AtomicU32,
    snapshots_marked: AtomicU32,
    /// From a stop until its mark: one more than the agent's session. Otherwise zero.
    describer: AtomicU32,
}

pub struct Fence {
    page: NonNull<Words>,
    inode: u64,
}

// SAFETY: the page holds only atomics.
unsafe impl Send for Fence {}
// SAFETY: as above.
unsafe impl Sync for Fence {}

impl Fence {
    /// Where a job's page is, in an agent's state directory. There is none unless the node has a mount.
    pub fn path(directory: &Path, job: JobId) -> PathBuf {
        directory.join(format!("fence-{}", job.0))
    }

    /// Makes the page. Whoever has an earlier one of that name keeps it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let _ = std::fs::remove_file(path);
        File::create_new(path)?.write_all(&[0; PAGE_BYTES])?;
        Self::open(path)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        // Opened through the C library, it could be taken for a temporary file of the rank's own.
        let how = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::CLOEXEC;
        Self::map(rustix::fs::open(path, how, rustix::fs::Mode::empty())?)
    }

    pub fn map(descriptor: OwnedFd) -> io::Result<Self> {
        let file = File::from(descriptor);
        let metadata = file.metadata()?;
        if metadata.len() != PAGE_BYTES as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the place.
        let page =
            unsafe { rustix::mm::mmap(anywhere, PAGE_BYTES, access, MapFlags::SHARED, file, 0) }?;
        let page = NonNull::new(page.cast()).expect("the kernel maps nothing at zero");
        Ok(Self { page, inode: metadata.ino() })
    }

    #[inline]
    fn words(&self) -> &Words {
        // SAFETY: the page is mapped until the drop, and any bits are valid words.
        unsafe { self.page.as_ref() }
    }

    /// The addresses of the page in this process.
    pub fn range(&self) -> Range<usize> {
        self.page.addr().get()..self.page.addr().get() + PAGE_BYTES
    }

    /// Tells it from a copy, for as long as the mount holds it.
    pub fn inode(&self) -> u64 {
        self.inode
    }

    pub fn raise(&self) {
        self.words().raised.fetch_add(1, SeqCst);
    }

    #[inline]
    pub fn raised(&self) -> Mark {
        Mark(self.words().raised.load(SeqCst))
    }

    pub fn settle(&self, mark: Mark) {
        let Words { settled, wanted, holds, .. } = self.words();
        let before = settled.load(SeqCst);
        holds.fetch_add((before < wanted.load(SeqCst).min(mark.0)).into(), SeqCst);
        settled.fetch_max(mark.0, SeqCst);
    }

    /// How often something that was to leave the node has waited for its changes to be home.
    pub fn holds(&self) -> u64 {
        self.words().holds.load(SeqCst)
    }

    #[inline]
    pub fn has_settled(&self, mark: Mark) -> bool {
        self.words().settled.load(SeqCst) >= mark.0
    }

    /// Asks the mount not to wait for further changes before it settles this mark.
    pub fn want(&self, mark: Mark) {
        self.words().wanted.fetch_max(mark.0, SeqCst);
    }

    pub fn wanted(&self) -> Mark {
        Mark(self.words().wanted.load(SeqCst))
    }

    /// Says that what is unsettled will stay so: a change has failed, or the mount has ended.
    pub fn fail(&self) {
        self.words().failed.store(1, SeqCst);
        self.set_has_mappings(false);
    }

    pub fn has_failed(&self) -> bool {
        self.words().failed.load(SeqCst) != 0
    }

    /// The agent says whether the node's ranks are being checked or stopped for a snapshot.
    pub fn set_saving(&self, is_saving: bool) {
        self.words().is_saving.store(is_saving.into(), SeqCst);
    }

    /// A rank has stopped for a snapshot, and the agent of this session describes its files as they are now. What ranks
    /// hear while they run ahead does not concern it, and would cost it a round trip at every name.
    pub fn note_stop(&self, agents_session: u32) {
        self.doubt();
        self.words().describer.store(agents_session + 1, SeqCst);
    }

    fn is_describer(&self, session: Option<u32>) -> bool {
        self.is_saving() && session.is_some_and(|it| it + 1 == self.words().describer.load(SeqCst))
    }

    /// Comes before the calls of ranks that have run ahead of a snapshot's mark. Home must hear of each answer anew,
    /// and one from before would hide the job's own last changes.
    pub fn note_snapshot_marked(&self) {
        self.words().snapshots_marked.fetch_add(1, SeqCst);
        self.words().describer.store(0, SeqCst);
        self.doubt();
    }

    pub fn snapshots_marked(&self) -> u32 {
        self.words().snapshots_marked.load(SeqCst)
    }

    pub fn is_saving(&self) -> bool {
        self.words().is_saving.load(SeqCst) != 0
    }

    pub fn set_has_mappings(&self, has_mappings: bool) {
        self.words().has_mappings.store(has_mappings.into(), SeqCst);
    }

    #[inline]
    pub fn has_mappings(&self) -> bool {
        self.words().has_mappings.load(SeqCst) != 0
    }

    /// Has the mount write back and drop the pages of shared mappings, which change and are read with no call.
    #[inline]
    pub fn refresh_mappings(&self) {
        if self.has_mappings() {
            self.await_refresh();
        }
    }

    #[cold]
    fn await_refresh(&self) {
        // A mount that has ended wakes nobody.
        const LOOK_PERIOD: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
        let Words { refreshes_asked, refreshes_done, .. } = self.words();
        let asked = refreshes_asked.fetch_add(1, SeqCst).wrapping_add(1);
        wake(refreshes_asked);
        loop {
            let done = refreshes_done.load(SeqCst);
            if done.wrapping_sub(asked) as i32 >= 0 || self.has_failed() {
                return;
            }
            let _ = futex::wait(refreshes_done, futex::Flags::empty(), done, Some(&LOOK_PERIOD));
        }
    }

    /// The mount's side of [`Self::refresh_mappings`].
    pub fn serve_refreshes(&self, mut refresh: impl FnMut()) -> ! {
        let Words { refreshes_asked, refreshes_done, .. } = self.words();
        loop {
            let asked = refreshes_asked.load(SeqCst);
            if asked != refreshes_done.load(SeqCst) {
                refresh();
                refreshes_done.store(asked, SeqCst);
                wake(refreshes_done);
            }
            let _ = futex::wait(refreshes_asked, futex::Flags::empty(), asked, None);
        }
    }
}

fn wake(word: &AtomicU32) {
    let _ = futex::wake(word, futex::Flags::empty(), i32::MAX as u32);
}

impl Drop for Fence {
    fn drop(&mut self) {
        // SAFETY: this value owns the mapping.
        let _ = unsafe { rustix::mm::munmap(self.page.as_ptr().cast(), PAGE_BYTES) };
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::MemberId;

    use super::*;

    fn mount_and_rank() -> (Fence, Fence) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("fence");
        (Fence::create(&path).unwrap(), Fence::open(&path).unwrap())
    }

    #[test]
    fn a_mark_settles_whatever_is_changed_later() {
        let (mount, rank) = mount_and_rank();
        mount.raise();
        let first = rank.raised();
        assert!(!rank.has_settled(first));
        mount.raise();
        mount.settle(first);
        assert!(rank.has_settled(first) && !rank.has_settled(rank.raised()));
    }

    #[test]
    fn only_a_question_that_follows_the_news_is_current() {
        let (mount, rank) = mount_and_rank();
        let before = mount.stamp();
        assert!(mount.is_current(before));
        rank.hear();
        assert!(!mount.is_current(before) && mount.is_current(mount.stamp()));
    }

    #[test]
    fn news_reaches_a_rank_at_its_next_call_and_a_stranger_at_once() {
        let (mount, rank) = mount_and_rank();
        mount.seat(&[(MemberId(0), [10, 20]), (MemberId(1), [11, 21])]);
        let before = mount.stamp();
        rank.hear();
        rank.acquire(MemberId(1), &mut Horizon::default());
        let admits = |session| mount.horizon(Some(session)).admits(before);
        assert_eq!([10, 11, 12].map(admits), [true, false, false]);
        assert_eq!([20, 21].map(admits), [true, false], "a keeper knows what its rank does");
        mount.doubt();
        assert!(!admits(10));
    }
}
