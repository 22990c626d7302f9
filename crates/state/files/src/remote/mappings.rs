//! Shared mappings. The kernel writes their pages back whole, with other nodes' bytes as they once were.
//!
//! So each page that the kernel reads has a *twin*, as in TreadMarks (Keleher et al., 1994), and only
//! the bytes that differ from it go home. Home stops the job if another has changed one of those meanwhile.
//!
//! Loads and stores make no call. So the pages are written back and dropped, *refreshed*, wherever a program
//! can learn of others or they of it: at a message, a lock or a change of names, and twice a second.
//!
//! The kernel answers a fault past the size that it last heard of with `SIGBUS`, and does not ask. Nor does it write
//! back a store past that size, even within the last page. So a refresh also gives it the size, for which home is asked
//! if a mapping reaches past the end. It must be the true one: copies and seeks go by it too.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use causeway_fence::Horizon;
use fuser::INodeNo;

use super::inode_cache::{InodeCache, State};
use super::knowledge::{Asked, TRUST_TIME};
use super::reading::Reads;
use super::self_calls::Refresh;
use crate::protocol::{Answer, BlobId, Handle, Outcome, Stat, Stores};

const PAGE_BYTES: u64 = 4096;

/// What the kernel's pages of one file held when they were last read or written. It lies on the node's
/// disk, since a mapping may be larger than memory.
pub struct Twin(File);

impl Twin {
    pub fn new(directory: &Path) -> io::Result<Self> {
        tempfile::tempfile_in(directory).map(Self)
    }

    /// The kernel fills what a read lacks of its `length` with zeros.
    fn record(&self, offset: u64, bytes: &[u8], length: usize) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)?;
        self.0.write_all_at(&vec![0; length - bytes.len()], offset + bytes.len() as u64)
    }

    /// Takes the new bytes, and gives what has changed.
    pub fn update(&self, offset: u64, new: &[u8]) -> io::Result<Stores> {
        let mut old = vec![0; new.len()];
        self.0.read_exact_at(&mut old, offset)?;
        self.0.write_all_at(new, offset)?;
        Ok(Stores::between(&old, new))
    }
}

/// Keeps the kernel's pages of mapped files up to date.
pub struct Mappings {
    pub cache: Arc<InodeCache>,
    reads: Arc<Reads>,
    /// The volume's position among the mount's file systems.
    index: usize,
    /// The directory for twins.
    spill: PathBuf,
    /// The files, other than code, of which the kernel has read pages. It changes only under the cache's lock.
    paged: Mutex<HashSet<INodeNo>>,
}

impl Mappings {
    pub fn new(
        cache: Arc<InodeCache>,
        reads: Arc<Reads>,
        index: usize,
        spill: PathBuf,
    ) -> Arc<Self> {
        Arc::new(Self { cache, reads, index, spill, paged: Mutex::default() })
    }

    fn paged(&self) -> MutexGuard<'_, HashSet<INodeNo>> {
        self.paged.lock().unwrap()
    }

    pub fn has_pages(&self, number: INodeNo) -> bool {
        self.paged().contains(&number)
    }

    /// Says whether the file had no pages before. From the first such file on, the ranks' messages refresh this volume.
    fn note_paged(&self, number: INodeNo) -> bool {
        let mut paged = self.paged();
        if paged.is_empty() {
            self.cache.session.count_mapping_volumes(1);
        }
        paged.insert(number)
    }

    /// For a file whose last handle has been closed.
    pub fn forget(&self, number: INodeNo) {
        let mut paged = self.paged();
        if paged.remove(&number) && paged.is_empty() {
            self.cache.session.count_mapping_volumes(-1);
        }
    }

    /// A handle for the file's watcher, which must end if there is none.
    fn paged_handle(&self, number: INodeNo) -> Option<Handle> {
        let mut state = self.cache.state();
        let inode = state.inodes.find(number)?;
        inode.has_page_watcher = self.has_pages(number) && !inode.handles.is_empty();
        inode.handles.first().copied().filter(|_| inode.has_page_watcher)
    }

    /// A read for the kernel's page cache, which mappings and `sendfile` use.
    pub async fn read_pages(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        offset: u64,
        length: u32,
    ) -> Outcome {
        self.note_pages(number, handle).await;
        // The pages are for every rank of the node.
        let answer = self
            .reads
            .read(self.cache.session.fence.horizon(None), number, handle, offset, length)
            .await?;
        let mut state = self.cache.state();
        let is_writable = state.is_open_for_writing(number);
        if let Answer::Bytes(bytes) = &answer
            && is_writable
        {
            let twin = &mut state.inodes.get(number).twin;
            let twin = match twin {
                Some(twin) => twin,
                None => twin.insert(Twin::new(&self.spill).map_err(|_| libc::ENOMEM)?),
            };
            twin.record(offset, bytes, length as usize).map_err(|_| libc::ENOMEM)?;
        }
        Ok(answer)
    }

    /// For a mapping that is about to be made. Runs `then` once the kernel has the file's size.
    pub fn expect_mapping(
        self: &Arc<Self>,
        number: INodeNo,
        end: u64,
        then: impl FnOnce() + Send + 'static,
    ) {
        let handle = self.cache.state().inodes.get(number).handles.last().copied();
        let (Some(handle), this) = (handle, self.clone()) else { return then() };
        let mut state = self.cache.state();
        let inode = state.inodes.get(number);
        inode.mapped_end = inode.mapped_end.max(end);
        let is_covered = state.covering_stat(number).is_some();
        drop(state);
        self.cache.run(async move {
            // No page of it may be read before another node has moved the end.
            if !is_covered {
                this.note_pages(number, handle).await;
            }
            this.cache.runtime.clone().spawn_blocking(move || {
                this.renew_size(number);
                then()
            });
        });
    }

    pub fn is_mapped(&self, number: INodeNo) -> bool {
        self.cache.state().inodes.find(number).is_some_and(|inode| inode.mapped_end > 0)
    }

    /// What the mount itself tells the kernel of a file.
    pub fn describe_for_pages(
        self: &Arc<Self>,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let covering = self.cache.state().covering_stat(number);
        if let Some(stat) = covering {
            return then(Ok(Answer::Stat(stat)));
        }
        // The `stat` of a rank that has not had the news must not bring an older size back.
        let horizon = self.cache.session.fence.horizon(None);
        self.cache.session.fence.share(horizon);
        self.cache.describe(horizon, number, then)
    }

    /// Runs `then` once the kernel has dropped the file's pages.
    pub fn after_dropping_pages(
        self: &Arc<Self>,
        number: INodeNo,
        then: impl FnOnce() + Send + 'static,
    ) {
        let this = self.clone();
        self.cache.runtime.spawn_blocking(move || {
            this.drop_pages(number);
            then()
        });
    }

    /// The kernel does not say what it wants pages for. Only those of code are taken to stay as they are.
    async fn note_pages(self: &Arc<Self>, number: INodeNo, handle: Handle) {
        const ELF_MAGIC: &[u8] = b"\x7fELF";
        let is_code = |state: &State| state.files.get(&handle).is_none_or(|file| file.is_code);
        if self.has_pages(number) || is_code(&self.cache.state()) {
            return;
        }
        let start =
            self.reads.read(Horizon::default(), number, handle, 0, ELF_MAGIC.len() as u32).await;
        let mut state = self.cache.state();
        let Some(file) = state.files.get_mut(&handle) else { return };
        file.is_code =
            !file.is_writable && matches!(start, Ok(Answer::Bytes(it)) if it == ELF_MAGIC);
        if !file.is_code && self.note_paged(number) {
            let inode = state.inodes.get(number);
            if !std::mem::replace(&mut inode.has_page_watcher, true) {
                self.cache.runtime.spawn(self.clone().watch_pages(number));
            }
        }
    }

    /// Refreshes a file's pages by time, unless it is only read and has not changed.
    async fn watch_pages(self: Arc<Self>, number: INodeNo) {
        let mut paged = None;
        let mut next = tokio::time::sleep(TRUST_TIME / 2);
        loop {
            next.await;
            next = tokio::time::sleep(TRUST_TIME / 2);
            let Some(handle) = self.paged_handle(number) else { return };
            let asked = self.cache.asking();
            self.cache.look(number, handle, asked).await;
            // Equal times prove nothing without a blob: a store through a mapping may leave them.
            let version = self.cache.state().unwritten_version(number, asked);
            if version.is_none() || version != paged {
                let this = self.clone();
                let _ = tokio::task::spawn_blocking(move || this.drop_pages(number)).await;
            }
            paged = version;
        }
    }

    pub fn refresh_mappings(&self) {
        let numbers = self.paged().clone();
        numbers.into_iter().for_each(|number| self.drop_pages(number));
    }

    /// Has the kernel write back a file's changed pages, and drop the rest. It calls on the volume for that.
    fn drop_pages(&self, number: INodeNo) {
        // It writes nothing back that lies past its size.
        self.renew_size(number);
        self.cache.self_calls.refresh(self.index, number, Refresh::Pages);
    }

    /// Gives the kernel a file's size, if its own may hide a part of a mapping.
    fn renew_size(&self, number: INodeNo) {
        let mut state = self.cache.state();
        let Some(end) = state.inodes.find(number).map(|inode| inode.mapped_end) else { return };
        let wanted = end.min(state.covering_stat(number).map_or(u64::MAX, |stat| stat.size));
        drop(state);
        self.cache.self_calls.refresh(self.index, number, Refresh::SizeBelow(wanted));
    }
}

impl State {
    /// What is known of a file, however old, if by that it has all that is mapped. Growth then takes no question.
    fn covering_stat(&mut self, number: INodeNo) -> Option<Stat> {
        let inode = self.inodes.find(number)?;
        let (stat, mapped_end) = (inode.knowledge.as_ref()?.stat, inode.mapped_end);
        // Loads reach all of the last page, whatever the kernel's size.
        let unit = if self.is_open_for_writing(number) { 1 } else { PAGE_BYTES };
        (stat.size.next_multiple_of(unit) >= mapped_end).then_some(stat)
    }

    /// As of that question or a later one, if no store can come from this node.
    fn unwritten_version(&mut self, number: INodeNo, asked: Asked) -> Option<BlobId> {
        let known = self.inodes.find(number)?.knowledge.as_ref()?;
        let blob = known.blob.filter(|_| known.asked.stamp >= asked.stamp);
        blob.filter(|_| !self.is_open_for_writing(number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_differ_from_the_last_read_or_write_are_changed() {
        let twin = Twin::new(&std::env::temp_dir()).unwrap();
        twin.record(100, b"abcd", 6).unwrap();
        assert_eq!(twin.update(100, b"XYcd\0Z").unwrap().runs, [0..2, 5..6]);
        assert_eq!(twin.update(100, b"aYcD\0Z").unwrap().runs, [0..1, 3..4]);
    }
}
