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

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use causeway_fence::Horizon;
use fuser::INodeNo;

use super::errands::Refresh;
use super::state::State;
use super::state::knowledge::TRUST_TIME;
use super::state::twin::Twin;
use super::volume::Volume;
use super::{describing, leases, reading};
use crate::protocol::{Answer, Handle, LeaseKind, Outcome};

/// Set by each mount, since only a mount is told.
pub static SHARES_MAPPINGS: AtomicBool = AtomicBool::new(true);

/// Before Linux 6.6, `MAP_SHARED` fails for a file whose reads and writes go past the page cache.
pub fn kernel_shares_mappings() -> bool {
    SHARES_MAPPINGS.load(Ordering::Relaxed)
}

/// A read for the kernel's page cache, which mappings and `sendfile` use.
pub async fn read_pages(
    volume: &Arc<Volume>,
    number: INodeNo,
    handle: Handle,
    offset: u64,
    length: u32,
) -> Outcome {
    note_pages(volume, number, handle).await;
    // The pages are for every rank of the node.
    let answer =
        reading::read(volume, volume.session.fence.horizon(None), number, handle, offset, length)
            .await?;
    let mut state = volume.state();
    let is_writable = state.is_open_for_writing(number);
    volume.count_mappings(&mut state);
    if let Answer::Bytes(bytes) = &answer
        && is_writable
    {
        let twin = &mut state.inodes.get(number).twin;
        let twin = match twin {
            Some(twin) => twin,
            None => twin.insert(Twin::new(&volume.places.spill).map_err(|_| libc::ENOMEM)?),
        };
        twin.record(offset, bytes, length as usize).map_err(|_| libc::ENOMEM)?;
    }
    Ok(answer)
}

/// For a mapping that is about to be made. Runs `then` once the kernel has the file's size.
pub fn expect_mapping(
    volume: &Arc<Volume>,
    number: INodeNo,
    end: u64,
    then: impl FnOnce() + Send + 'static,
) {
    let handle = volume.state().inodes.get(number).handles.last().copied();
    let (Some(handle), owned) = (handle, volume.clone()) else { return then() };
    let mut state = volume.state();
    let inode = state.inodes.get(number);
    inode.mapped_end = inode.mapped_end.max(end);
    let is_covered = state.covering_stat(number).is_some();
    drop(state);
    volume.run(async move {
        // No page of it may be read before another node has moved the end.
        if !is_covered {
            note_pages(&owned, number, handle).await;
        }
        owned.runtime.clone().spawn_blocking(move || {
            renew_size(&owned, number);
            then()
        });
    });
}

pub fn is_mapped(volume: &Volume, number: INodeNo) -> bool {
    volume.state().inodes.find(number).is_some_and(|inode| inode.mapped_end > 0)
}

/// What the mount itself tells the kernel of a file.
pub fn describe_for_pages(
    volume: &Arc<Volume>,
    number: INodeNo,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let mut state = volume.state();
    if let Some(stat) = state.covering_stat(number) {
        drop(state);
        return then(Ok(Answer::Stat(stat)));
    }
    let inode = state.inodes.get(number);
    let is_unchanging = inode.knowledge.as_ref().is_some_and(|known| known.blob.is_some());
    if let Some(&handle) = inode.handles.first().filter(|_| is_unchanging) {
        leases::seek_lease(volume, &mut state, number, handle, LeaseKind::Shared);
    }
    drop(state);
    // The `stat` of a rank that has not had the news must not bring an older size back.
    let horizon = volume.session.fence.horizon(None);
    volume.session.fence.share(horizon);
    describing::describe(volume, horizon, number, then)
}

/// Runs `then` once the kernel has dropped the file's pages.
pub fn after_dropping_pages(
    volume: &Arc<Volume>,
    number: INodeNo,
    then: impl FnOnce() + Send + 'static,
) {
    let owned = volume.clone();
    volume.runtime.spawn_blocking(move || {
        drop_pages(&owned, number);
        then()
    });
}

/// The kernel does not say what it wants pages for. Only those of code are taken to stay as they are.
async fn note_pages(volume: &Arc<Volume>, number: INodeNo, handle: Handle) {
    const ELF_MAGIC: &[u8] = b"\x7fELF";
    let is_code = |state: &State| state.files.get(&handle).is_none_or(|file| file.is_code);
    if volume.state().mapped.contains(&number) || is_code(&volume.state()) {
        return;
    }
    let start =
        reading::read(volume, Horizon::default(), number, handle, 0, ELF_MAGIC.len() as u32).await;
    let mut state = volume.state();
    let Some(file) = state.files.get_mut(&handle) else { return };
    file.is_code = !file.is_writable && matches!(start, Ok(Answer::Bytes(it)) if it == ELF_MAGIC);
    if !file.is_code && state.mapped.insert(number) {
        volume.count_mappings(&mut state);
        let inode = state.inodes.get(number);
        if !std::mem::replace(&mut inode.has_page_watcher, true) {
            volume.runtime.spawn(watch_pages(volume.clone(), number));
        }
    }
}

/// Refreshes a file's pages by time, unless it is only read and has not changed.
async fn watch_pages(volume: Arc<Volume>, number: INodeNo) {
    let mut paged = None;
    let mut next = tokio::time::sleep(TRUST_TIME / 2);
    loop {
        next.await;
        next = tokio::time::sleep(TRUST_TIME / 2);
        let Some(handle) = volume.state().paged_handle(number) else { return };
        let asked = volume.asking();
        describing::look(&volume, number, handle, asked).await;
        // Equal times prove nothing without a blob: a store through a mapping may leave them.
        let version = volume.state().unwritten_version(number, asked);
        if version.is_none() || version != paged {
            let owned = volume.clone();
            let _ = tokio::task::spawn_blocking(move || drop_pages(&owned, number)).await;
        }
        paged = version;
        let mut state = volume.state();
        if let Some(inode) = state.inodes.find(number) {
            inode.leasing.covers_pages = inode.leasing.covers(asked.stamp);
        }
        volume.count_mappings(&mut state);
    }
}

/// Runs `then` once the stores so far are on their way home, ahead of any call that it makes.
pub fn after_stores(volume: &Arc<Volume>, then: impl FnOnce(&Arc<Volume>) + Send + 'static) {
    if !volume.session.fence.has_mappings() {
        return then(volume);
    }
    let owned = volume.clone();
    volume.runtime.spawn_blocking(move || {
        owned.session.refresh_mappings();
        then(&owned)
    });
}

/// Runs `then` once no page is older than the last news from home.
pub fn with_fresh_pages(volume: &Arc<Volume>, then: impl FnOnce() + Send + 'static) {
    if volume.session.has_news_for_mappings() { after_stores(volume, |_| then()) } else { then() }
}

pub fn refresh_mappings(volume: &Volume) {
    let numbers = volume.state().exposed();
    numbers.into_iter().for_each(|number| drop_pages(volume, number));
}

/// Has the kernel write back a file's changed pages, and drop the rest. It calls on the volume for that.
fn drop_pages(volume: &Volume, number: INodeNo) {
    // It writes nothing back that lies past its size.
    renew_size(volume, number);
    let (errands, place) = &volume.errands;
    errands.refresh(*place, number, Refresh::Pages);
}

/// Gives the kernel a file's size, if its own may hide a part of a mapping.
fn renew_size(volume: &Volume, number: INodeNo) {
    let ((errands, place), mut state) = (&volume.errands, volume.state());
    let Some(end) = state.inodes.find(number).map(|inode| inode.mapped_end) else { return };
    let wanted = end.min(state.covering_stat(number).map_or(u64::MAX, |stat| stat.size));
    drop(state);
    errands.refresh(*place, number, Refresh::SizeBelow(wanted));
}
