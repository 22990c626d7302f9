//! Keeps an input open and leased between a program's opens of it, as NFSv4's delegations outlast a close.
//!
//! Models open their forcing for each record. A lease on a file also covers its names, since removing or
//! renaming one clashes with it. A process outside the job that does so changes the file's version.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::state::inodes::Inode;
use super::state::knowledge::TRUST_TIME;
use super::state::standing::StandingOpen;
use super::state::{OpenFile, State};
use super::volume::Volume;
use super::{following, leases};
use crate::protocol::{Answer, BLOCK_BYTES, Handle, LeaseKind, Outcome, Request};

/// For a volume. Each costs home a descriptor and those questions.
const FILES_MAX: usize = 16;

/// Nothing recalls a handle whose lease was refused, and on NFS it would keep a removed file's directory from going.
const UNLEASED_TIME_MAX: Duration = Duration::from_secs(2);

/// An eighth of the node's cache.
const RECORD_BLOCKS_MAX: u64 = 16;

/// Goes beside a lookup that has to wait for home.
pub fn keep_open(volume: &Arc<Volume>, state: &mut State, number: INodeNo, since: Stamp) {
    let has_room = state.standing.len() < FILES_MAX && !state.standing.contains_key(&number);
    let is_reopened = state.inodes.find(number).is_some_and(|inode| inode.is_reopened());
    if !has_room || !is_reopened || state.is_open_for_writing(number) {
        return;
    }
    let Some((target, anchor)) = following::target(volume, state, number) else { return };
    let (handle, inode) = (volume.session.new_handle(), state.inodes.get(number));
    inode.standing = Some(StandingOpen::new(handle, since, volume.session.fence.job_version()));
    state.standing.insert(number, handle);
    state.files.insert(handle, OpenFile::default());
    // Home opens it for reading all the same, but does not note it as a rank's input.
    let flags = libc::O_PATH as u32;
    let (owned, request) = (volume.clone(), Request::Open { target, handle, flags });
    let request = request.anchored(anchor);
    volume.session.call(request, move |outcome| lease_standing(&owned, number, handle, outcome));
}

fn lease_standing(volume: &Arc<Volume>, number: INodeNo, handle: Handle, outcome: Outcome) {
    let mut state = volume.state();
    if state.standing.get(&number) != Some(&handle) {
        return;
    }
    let blob = match outcome {
        Ok(Answer::Opened(opened)) if opened.stat.number() == number.0 => opened.blob,
        _ => None,
    };
    match state.inodes.find(number).and_then(|inode| inode.standing.as_mut()) {
        Some(standing) if blob.is_some() => standing.blob = blob,
        _ => return leases::let_go(volume, &mut state, number),
    }
    leases::seek_lease(volume, &mut state, number, handle, LeaseKind::Shared);
    volume.runtime.spawn(expire_standing(volume.clone(), number, handle));
}

async fn expire_standing(volume: Arc<Volume>, number: INodeNo, handle: Handle) {
    let began = Instant::now();
    loop {
        tokio::time::sleep(TRUST_TIME / 2).await;
        let mut state = volume.state();
        if state.standing.get(&number) != Some(&handle) {
            return;
        }
        let is_useful = state.inodes.find(number).is_some_and(|inode| {
            let known = inode.knowledge.as_ref().and_then(|known| known.blob);
            let is_same = inode.standing.as_ref().is_some_and(|it| {
                (it.blob, it.job_version) == (known, volume.session.fence.job_version())
            });
            let is_young = began.elapsed() < UNLEASED_TIME_MAX;
            inode.is_reopened() && (is_young || is_same && !inode.leasing.is_refused())
        });
        if !is_useful {
            return leases::let_go(&volume, &mut state, number);
        }
        // The first try is passed over if one for another handle is under way.
        leases::seek_lease(&volume, &mut state, number, handle, LeaseKind::Shared);
    }
}

/// At a close: fetches what lies as far beyond the record just `read` as that lay beyond the one before.
pub fn fetch_next_record(volume: &Volume, inode: &mut Inode, handle: Handle, read: Range<u64>) {
    let Some(standing) = &mut inode.standing else { return };
    let stride = standing.note_record(handle, read.start);
    let size = inode.knowledge.as_ref().map_or(0, |known| known.stat.size);
    if let Some((stride, blob)) = stride.filter(|&stride| stride > 0).zip(standing.blob) {
        let first = (read.start + stride) / BLOCK_BYTES;
        let end = (read.end + stride).min(size).div_ceil(BLOCK_BYTES);
        let (reader, blocks) = (volume.reader.clone(), first..end.min(first + RECORD_BLOCKS_MAX));
        volume.runtime.spawn(async move { reader.read(blob, 0..0, blocks).await });
    }
}
