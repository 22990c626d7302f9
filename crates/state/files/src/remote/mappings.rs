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

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use causeway_fence::Horizon;
use fuser::INodeNo;

use super::errands::Refresh;
use super::knowledge::{Asked, TRUST_TIME};
use super::volume::{State, Volume};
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

impl Volume {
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
        let answer =
            self.read(self.session.fence.horizon(None), number, handle, offset, length).await?;
        let mut state = self.state();
        let is_writable = state.is_open_for_writing(number);
        self.count_mappings(&mut state);
        if let Answer::Bytes(bytes) = &answer
            && is_writable
        {
            let twin = &mut state.inodes.get(number).twin;
            let twin = match twin {
                Some(twin) => twin,
                None => twin.insert(Twin::new(&self.places.spill).map_err(|_| libc::ENOMEM)?),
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
        let handle = self.state().inodes.get(number).handles.last().copied();
        let (Some(handle), volume) = (handle, self.clone()) else { return then() };
        let mut state = self.state();
        let inode = state.inodes.get(number);
        inode.mapped_end = inode.mapped_end.max(end);
        let is_covered = state.covering_stat(number).is_some();
        drop(state);
        self.run(async move {
            // No page of it may be read before another node has moved the end.
            if !is_covered {
                volume.note_pages(number, handle).await;
            }
            volume.runtime.clone().spawn_blocking(move || {
                volume.renew_size(number);
                then()
            });
        });
    }

    pub fn is_mapped(&self, number: INodeNo) -> bool {
        self.state().inodes.find(number).is_some_and(|inode| inode.mapped_end > 0)
    }

    /// What the mount itself tells the kernel of a file.
    pub fn describe_for_pages(
        self: &Arc<Self>,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let covering = self.state().covering_stat(number);
        if let Some(stat) = covering {
            return then(Ok(Answer::Stat(stat)));
        }
        // The `stat` of a rank that has not had the news must not bring an older size back.
        let horizon = self.session.fence.horizon(None);
        self.session.fence.share(horizon);
        self.describe(horizon, number, then)
    }

    /// Runs `then` once the kernel has dropped the file's pages.
    pub fn after_dropping_pages(
        self: &Arc<Self>,
        number: INodeNo,
        then: impl FnOnce() + Send + 'static,
    ) {
        let volume = self.clone();
        self.runtime.spawn_blocking(move || {
            volume.drop_pages(number);
            then()
        });
    }

    /// The kernel does not say what it wants pages for. Only those of code are taken to stay as they are.
    async fn note_pages(self: &Arc<Self>, number: INodeNo, handle: Handle) {
        const ELF_MAGIC: &[u8] = b"\x7fELF";
        let is_code = |state: &State| state.files.get(&handle).is_none_or(|file| file.is_code);
        if self.state().mapped.contains(&number) || is_code(&self.state()) {
            return;
        }
        let start = self.read(Horizon::default(), number, handle, 0, ELF_MAGIC.len() as u32).await;
        let mut state = self.state();
        let Some(file) = state.files.get_mut(&handle) else { return };
        file.is_code =
            !file.is_writable && matches!(start, Ok(Answer::Bytes(it)) if it == ELF_MAGIC);
        if !file.is_code && state.mapped.insert(number) {
            self.count_mappings(&mut state);
            let inode = state.inodes.get(number);
            if !std::mem::replace(&mut inode.has_page_watcher, true) {
                self.runtime.spawn(self.clone().watch_pages(number));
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
            let Some(handle) = self.state().paged_handle(number) else { return };
            let asked = self.asking();
            self.look(number, handle, asked).await;
            // Equal times prove nothing without a blob: a store through a mapping may leave them.
            let version = self.state().unwritten_version(number, asked);
            if version.is_none() || version != paged {
                let volume = self.clone();
                let _ = tokio::task::spawn_blocking(move || volume.drop_pages(number)).await;
            }
            paged = version;
        }
    }

    /// Runs `then` once the stores so far are on their way home, ahead of any call that it makes.
    pub fn after_stores(self: &Arc<Self>, then: impl FnOnce(&Arc<Self>) + Send + 'static) {
        if !self.session.fence.has_mappings() {
            return then(self);
        }
        let volume = self.clone();
        self.runtime.spawn_blocking(move || {
            volume.session.refresh_mappings();
            then(&volume)
        });
    }

    /// Runs `then` once no page is older than the last news from home.
    pub fn with_fresh_pages(self: &Arc<Self>, then: impl FnOnce() + Send + 'static) {
        if self.session.has_news_for_mappings() { self.after_stores(|_| then()) } else { then() }
    }

    /// Tells the node's ranks whether their messages have mappings to refresh.
    pub fn count_mappings(&self, state: &mut State) {
        let has_any = !state.mapped.is_empty();
        if std::mem::replace(&mut state.has_mappings, has_any) != has_any {
            self.session.count_mapping_volumes(if has_any { 1 } else { -1 });
        }
    }

    pub fn refresh_mappings(&self) {
        let numbers = self.state().mapped.clone();
        numbers.into_iter().for_each(|number| self.drop_pages(number));
    }

    /// Has the kernel write back a file's changed pages, and drop the rest. It calls on the volume for that.
    fn drop_pages(&self, number: INodeNo) {
        // It writes nothing back that lies past its size.
        self.renew_size(number);
        let (errands, volume) = &self.errands;
        errands.refresh(*volume, number, Refresh::Pages);
    }

    /// Gives the kernel a file's size, if its own may hide a part of a mapping.
    fn renew_size(&self, number: INodeNo) {
        let ((errands, volume), mut state) = (&self.errands, self.state());
        let Some(end) = state.inodes.find(number).map(|inode| inode.mapped_end) else { return };
        let wanted = end.min(state.covering_stat(number).map_or(u64::MAX, |stat| stat.size));
        drop(state);
        errands.refresh(*volume, number, Refresh::SizeBelow(wanted));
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

    /// With none, the file's watcher must end.
    fn paged_handle(&mut self, number: INodeNo) -> Option<Handle> {
        let inode = self.inodes.find(number)?;
        inode.has_page_watcher = self.mapped.contains(&number) && !inode.handles.is_empty();
        inode.handles.first().copied().filter(|_| inode.has_page_watcher)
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
