//! Reading an open file: from what the node has kept, else through the caches of blocks, else from home.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use causeway_fence::Horizon;
use fuser::INodeNo;

use super::caller;
use super::extents::Extents;
use super::forwarded::{Append, appended_to};
use super::inode_cache::InodeCache;
use super::knowledge::Asked;
use super::reader::Reader;
use crate::protocol::{Answer, BLOCK_BYTES, BlobId, Handle, Outcome, Request, Target};

/// The least and the most that a read from home brings along. A reader in sequence doubles it each time.
const FETCH_BYTES_MIN: u64 = 64 << 10;
const FETCH_BYTES_MAX: u64 = 4 << 20;

enum Source {
    Kept(Bytes),
    /// With the file's size.
    Blob(BlobId, u64),
    Home,
    /// It was known by its blob, which is likely to be still good.
    Doubted,
}

/// Reads open files.
pub struct Reads {
    cache: Arc<InodeCache>,
    reader: Reader,
}

impl Reads {
    pub fn new(cache: Arc<InodeCache>, reader: Reader) -> Arc<Self> {
        Arc::new(Self { cache, reader })
    }

    pub async fn read(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        handle: Handle,
        offset: u64,
        length: u32,
    ) -> Outcome {
        let wanted = offset..offset.saturating_add(length.into());
        let mut source = self.source(horizon, number, handle, &wanted, None);
        if let Source::Doubted = source {
            let asked = self.cache.asking();
            self.cache.look(number, handle, asked).await;
            source = self.source(horizon, number, handle, &wanted, Some(asked));
        }
        let bytes = match source {
            Source::Kept(bytes) => Some(bytes),
            Source::Blob(blob, size) => self.read_blob(number, handle, (blob, size), &wanted).await,
            Source::Home | Source::Doubted => None,
        };
        match bytes {
            Some(bytes) => Ok(Answer::Bytes(bytes)),
            None => self.read_from_home(horizon, number, handle, wanted).await,
        }
    }

    /// Fetches the blocks that a thread's next records are likely to need. Call it before the reply to its read.
    pub fn read_next_records(
        self: &Arc<Self>,
        (thread, number, handle): (u32, INodeNo, Handle),
        offset: u64,
        length: u32,
    ) {
        let mut state = self.cache.state();
        let known = state.inodes.get(number).knowledge.as_ref();
        let Some((Some(blob), stat)) = known.map(|known| (known.blob, known.stat)) else { return };
        let read = offset..offset.saturating_add(length.into());
        let blocks = self.reader.foresee((thread, handle), (blob, stat.size), &read);
        if blocks.is_empty() {
            return;
        }
        // Home supplies a file's blocks only while it is open, and the rank is about to close it. Another handle costs
        // no more than a hold does, but it would keep a rank with a deleted file from moving.
        let may_open =
            state.holds.has(number) && stat.links > 0 && self.cache.session.has_spare_descriptor();
        let opening = may_open.then(|| {
            let (target, own) = (Target::Open(handle), self.cache.session.new_handle());
            let flags = libc::O_RDONLY as u32;
            (own, self.cache.session.ask(Request::Open { target, handle: own, flags }))
        });
        let this = self.clone();
        self.cache.runtime.spawn(async move {
            let Some((own, opened)) = opening else { return this.reader.fetch(blocks).await };
            if opened.await.is_ok() {
                this.reader.fetch(blocks).await;
                this.cache.session.call(Request::Close(own), drop);
            }
        });
    }

    /// What home said when it was `asked` for this very read is good enough, whatever the node has heard since.
    fn source(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        handle: Handle,
        wanted: &Range<u64>,
        asked: Option<Asked>,
    ) -> Source {
        let mut state = self.cache.state();
        let inode = state.inodes.get(number);
        let is_current = inode.current(horizon).is_some();
        let Some(known) = &mut inode.knowledge else { return Source::Home };
        if !is_current && asked.is_none_or(|asked| known.asked.stamp < asked.stamp) {
            return if known.blob.is_some() { Source::Doubted } else { Source::Home };
        }
        let size = known.stat.size;
        let kept = known.extents.read(wanted.start.min(size)..wanted.end.min(size));
        let source = kept.map(Source::Kept).or(known.blob.map(|blob| Source::Blob(blob, size)));
        let can_renew = known.blob.is_some() || known.is_verifiable();
        if can_renew && known.asked.is_ageing() && !std::mem::replace(&mut known.is_renewing, true)
        {
            drop(state);
            drop(self.cache.look(number, handle, self.cache.asking()));
        }
        source.unwrap_or(Source::Home)
    }

    /// Gives nothing if the file has changed.
    async fn read_blob(
        &self,
        number: INodeNo,
        handle: Handle,
        (blob, size): (BlobId, u64),
        wanted: &Range<u64>,
    ) -> Option<Bytes> {
        let range = wanted.start.min(size)..wanted.end.min(size);
        let is_small = size <= BLOCK_BYTES;
        let ahead = (self.cache.state().files.get_mut(&handle)).map_or(0..0, |file| {
            let allowance = |at| self.reader.allowance(handle, at, Instant::now());
            file.read_ahead.after(blob, &range, size, allowance)
        });
        let bytes =
            self.reader.read(blob, if is_small { 0..size } else { range.clone() }, ahead).await;
        let mut state = self.cache.state();
        let known =
            state.inodes.get(number).knowledge.as_mut().filter(|known| known.blob == Some(blob));
        let Some(bytes) = bytes else {
            known.into_iter().for_each(|known| known.blob = None);
            return None;
        };
        if !is_small {
            if known.is_some() && range.start == 0 {
                state.inodes.count_kept(number);
            }
            return Some(bytes);
        }
        // With all of it here, the file can be opened again or changed, and still be read without home.
        if let Some(known) = known {
            known.extents = Extents::whole();
            known.extents.write(0, bytes.clone());
            state.inodes.count_kept(number);
        }
        Some(bytes.slice(range.start as usize..range.end as usize))
    }

    /// For a file that is changing. What comes along is kept for the next reads.
    async fn read_from_home(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        handle: Handle,
        wanted: Range<u64>,
    ) -> Outcome {
        let asked = self.cache.asking();
        let (fetched, is_writing) = {
            let mut state = self.cache.state();
            let inode = state.inodes.get(number);
            let changed = inode.changed;
            let is_writing =
                inode.current(horizon).is_some_and(|known| changed > known.asked.stamp);
            let file = state.files.get_mut(&handle).ok_or(libc::EBADF)?;
            let along = match wanted.start.checked_sub(file.fetched.start) {
                Some(step) if step <= file.fetched.end - file.fetched.start => 2 * step,
                _ => 0,
            };
            let start = wanted.start - wanted.start % FETCH_BYTES_MIN;
            let end = wanted.start.saturating_add(along.min(FETCH_BYTES_MAX)).max(wanted.end);
            file.fetched = start..end.next_multiple_of(FETCH_BYTES_MIN).min(i64::MAX as u64);
            (file.fetched.clone(), is_writing)
        };
        // Home's word would cost a writer all that it has kept, since its own changes make a new version.
        if !is_writing {
            drop(self.cache.look(number, handle, asked));
        }
        let length = (fetched.end - fetched.start) as u32;
        let answer =
            self.cache.session.ask(Request::Read { handle, offset: fetched.start, length }).await;
        let Answer::Bytes(bytes) = answer? else { return Err(libc::EIO) };
        let mut state = self.cache.state();
        let inode = state.inodes.get(number);
        let is_unchanged = inode.changed < asked.stamp;
        if let Some(known) = inode
            .knowledge
            .as_mut()
            .filter(|known| is_unchanged && known.asked.stamp <= asked.stamp)
        {
            // Another writer may have made the file longer since it was described.
            let room = known.stat.size.saturating_sub(fetched.start).min(bytes.len() as u64);
            // A blob's version vouches only for what was read as its blocks.
            if !known.extents.is_whole() && known.blob.is_none() {
                known.extents.write(fetched.start, bytes.slice(..room as usize));
                state.inodes.count_kept(number);
            }
        }
        let within = |offset: u64| (offset - fetched.start).min(bytes.len() as u64) as usize;
        Ok(Answer::Bytes(bytes.slice(within(wanted.start)..within(wanted.end))))
    }

    /// A program's own read. After an append, the kernel may be wrong about the descriptor's position.
    pub async fn read_for(
        self: &Arc<Self>,
        (thread, number, handle): (u32, INodeNo, Handle),
        offset: u64,
        length: u32,
    ) -> Outcome {
        let horizon = self.cache.horizon(thread);
        let append = self.cache.state().files.get(&handle).and_then(|file| file.last_append);
        let append = append.filter(|it| it.believed_end == offset && it.end != Some(offset));
        let start = match append {
            Some(append) if caller::is_reading_on(thread).await => match append.end {
                Some(end) => end,
                None => appended_to(self.cache.session.ask(Request::Room(handle)).await)?,
            },
            _ => return self.read(horizon, number, handle, offset, length).await,
        };
        let answer = self.read(horizon, number, handle, start, length).await?;
        if let (Answer::Bytes(bytes), Some(file)) =
            (&answer, self.cache.state().files.get_mut(&handle))
        {
            let read = bytes.len() as u64;
            file.last_append =
                Some(Append { believed_end: offset + read, end: Some(start + read) });
        }
        Ok(answer)
    }
}
