//! Keeps an input open and leased between a program's opens of it, as NFSv4's delegations outlast a close.
//!
//! Models open their forcing for each record. A lease on a file also covers its names, since removing or
//! renaming one clashes with it. A process outside the job that does so changes the file's version.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fence::{Fence, Horizon, Stamp};
use fuser::INodeNo;

use super::inodes::Inode;
use super::knowledge::TRUST_TIME;
use super::volume::{OpenFile, State, Volume};
use crate::protocol::{Answer, BLOCK_BYTES, BlobId, Handle, LeaseKind, Outcome, Request};

/// Home is asked about each such file twice a second. Opens that are further apart lose under 3% to their waits.
const OPENS_APART_MAX: Duration = Duration::from_secs(5);

/// For a volume. Each costs home a descriptor and those questions.
const FILES_MAX: usize = 16;

/// Nothing recalls a handle whose lease was refused, and on NFS it would keep a removed file's directory from going.
const UNLEASED_TIME_MAX: Duration = Duration::from_secs(2);

/// An eighth of the node's cache.
const RECORD_BLOCKS_MAX: u64 = 16;

/// A handle of the mount's own. It is not among the inode's, which are the kernel's.
pub struct StandingOpen {
    handle: Handle,
    since: Stamp,
    /// A move must see a program that was rebuilt just before it, so no name is kept past one's start.
    job_version: u64,
    /// The version that home opened, once it has.
    blob: Option<BlobId>,
    /// The thread that opened each of the kernel's handles.
    openers: HashMap<Handle, u32>,
    /// Where each thread's last record began.
    records: HashMap<u32, u64>,
}

impl StandingOpen {
    /// Once home has opened it.
    pub fn open_handle(&self) -> Option<Handle> {
        self.blob.map(|_| self.handle)
    }
}

impl Inode {
    /// A handle for this very version of the file, which is known not to have changed.
    fn standing_handle(&mut self, horizon: Horizon) -> Option<Handle> {
        let blob = self.current(horizon)?.blob?;
        self.standing.as_ref().filter(|standing| standing.blob == Some(blob)).map(|it| it.handle)
    }

    /// Whether it still has a name that it was `found` under.
    pub fn keeps_name(&mut self, fence: &Fence, horizon: Horizon, found: Stamp) -> bool {
        let covers = |it: &StandingOpen| found >= it.since && it.job_version == fence.job_version();
        let is_watched = self.standing.as_ref().is_some_and(covers);
        is_watched && self.leasing.covers(found) && self.standing_handle(horizon).is_some()
    }

    /// For an open that only reads.
    pub fn note_reader(&mut self, thread: u32, handle: Handle) {
        self.last_opened = Some(Instant::now());
        self.standing.iter_mut().for_each(|standing| _ = standing.openers.insert(handle, thread));
    }

    fn is_reopened(&self) -> bool {
        self.last_opened.is_some_and(|opened| opened.elapsed() < OPENS_APART_MAX)
    }
}

impl Volume {
    /// Goes beside a lookup that has to wait for home.
    pub fn keep_open(self: &Arc<Self>, state: &mut State, number: INodeNo, since: Stamp) {
        let has_room = state.standing.len() < FILES_MAX && !state.standing.contains_key(&number);
        let is_reopened = state.inodes.find(number).is_some_and(|inode| inode.is_reopened());
        if !has_room || !is_reopened || state.is_open_for_writing(number) {
            return;
        }
        let Some((target, anchor)) = self.target(state, number) else { return };
        let (handle, inode) = (self.session.new_handle(), state.inodes.get(number));
        let (openers, records) = Default::default();
        let job_version = self.session.fence.job_version();
        inode.standing =
            Some(StandingOpen { handle, since, job_version, blob: None, openers, records });
        state.standing.insert(number, handle);
        state.files.insert(handle, OpenFile::default());
        // Home opens it for reading all the same, but does not note it as a rank's input.
        let flags = libc::O_PATH as u32;
        let (volume, request) = (self.clone(), Request::Open { target, handle, flags });
        let request = request.anchored(anchor);
        self.session.call(request, move |outcome| volume.lease_standing(number, handle, outcome));
    }

    fn lease_standing(self: &Arc<Self>, number: INodeNo, handle: Handle, outcome: Outcome) {
        let mut state = self.state();
        if state.standing.get(&number) != Some(&handle) {
            return;
        }
        let blob = match outcome {
            Ok(Answer::Opened(opened)) if opened.stat.number() == number.0 => opened.blob,
            _ => None,
        };
        match state.inodes.find(number).and_then(|inode| inode.standing.as_mut()) {
            Some(standing) if blob.is_some() => standing.blob = blob,
            _ => return self.let_go(&mut state, number),
        }
        self.seek_lease(&mut state, number, handle, LeaseKind::Shared);
        self.runtime.spawn(self.clone().expire_standing(number, handle));
    }

    async fn expire_standing(self: Arc<Self>, number: INodeNo, handle: Handle) {
        let began = Instant::now();
        loop {
            tokio::time::sleep(TRUST_TIME / 2).await;
            let mut state = self.state();
            if state.standing.get(&number) != Some(&handle) {
                return;
            }
            let is_useful = state.inodes.find(number).is_some_and(|inode| {
                let known = inode.knowledge.as_ref().and_then(|known| known.blob);
                let is_same = inode.standing.as_ref().is_some_and(|it| {
                    (it.blob, it.job_version) == (known, self.session.fence.job_version())
                });
                let is_young = began.elapsed() < UNLEASED_TIME_MAX;
                inode.is_reopened() && (is_young || is_same && !inode.leasing.is_refused())
            });
            if !is_useful {
                return self.let_go(&mut state, number);
            }
            // The first try is passed over if one for another handle is under way.
            self.seek_lease(&mut state, number, handle, LeaseKind::Shared);
        }
    }

    /// Closes the file's standing handle, if it has one. That returns its lease.
    pub fn let_go(&self, state: &mut State, number: INodeNo) {
        let Some(handle) = state.standing.remove(&number) else { return };
        state.inodes.find(number).into_iter().for_each(|inode| inode.standing = None);
        self.end_lease(state, number, handle);
        state.files.remove(&handle);
        self.session.call(Request::Close(handle), drop);
    }

    /// At a close: fetches what lies as far beyond the record just `read` as that lay beyond the one before.
    pub fn fetch_next_record(&self, inode: &mut Inode, handle: Handle, read: Range<u64>) {
        let Some(standing) = &mut inode.standing else { return };
        let Some(thread) = standing.openers.remove(&handle) else { return };
        let before = standing.records.insert(thread, read.start);
        let stride = before.and_then(|before| read.start.checked_sub(before));
        let size = inode.knowledge.as_ref().map_or(0, |known| known.stat.size);
        if let Some((stride, blob)) = stride.filter(|&stride| stride > 0).zip(standing.blob) {
            let first = (read.start + stride) / BLOCK_BYTES;
            let end = (read.end + stride).min(size).div_ceil(BLOCK_BYTES);
            let (reader, blocks) = (self.reader.clone(), first..end.min(first + RECORD_BLOCKS_MAX));
            self.runtime.spawn(async move { reader.read(blob, 0..0, blocks).await });
        }
    }
}
