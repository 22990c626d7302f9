//! What the node learns of one file from home, and when it must ask again.

use std::ffi::OsStr;
use std::sync::Arc;

use causeway_fence::{Horizon, Stamp};
use causeway_undo::{Question, Seen, asks_for_time};
use fuser::INodeNo;
use tokio::sync::oneshot;

use super::caller::session_of;
use super::following;
use super::seen::seen;
use super::state::State;
use super::state::extents::Extents;
use super::state::inodes::Inode;
use super::state::knowledge::{Asked, Knowledge};
use super::volume::Volume;
use crate::protocol::{self, Answer, BlobId, Handle, Outcome, Request, Stat};

/// For `stat`. A command such as `tar` or `make` must find that the times of earlier writes hold still, so it
/// waits for home's. The writer does not, since Fortran and HDF5 call `stat` at each `open`.
pub fn describe_to(
    volume: &Arc<Volume>,
    thread: u32,
    number: INodeNo,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let horizon = volume.horizon(thread);
    let stamped = volume.state().inodes.get(number).current(horizon).and_then(|it| it.stamped_here);
    match stamped.is_some_and(|stamped| super::caller::is_younger_than(thread, stamped)) {
        true => ask_for_description(volume, number, then),
        false => describe(volume, horizon, number, then),
    }
}

pub fn describe(
    volume: &Arc<Volume>,
    horizon: Horizon,
    number: INodeNo,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let mut state = volume.state();
    let inode = state.inodes.get(number);
    inode.leasing.note_use();
    if let Some(stat) = inode.current(horizon).map(|known| known.stat) {
        drop(state);
        return then(Ok(Answer::Stat(stat)));
    }
    drop(state);
    ask_for_description(volume, number, then)
}

fn ask_for_description(
    volume: &Arc<Volume>,
    number: INodeNo,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let (owned, asked) = (volume.clone(), volume.asking());
    verify(volume, number, asked);
    following::call_about(volume, number, Request::Stat, move |mut outcome| {
        let mut state = owned.state();
        if let Ok(Answer::Stat(stat)) = outcome {
            learn(&owned, &mut state, number, (stat, None), asked);
        } else if let Some(Inode { is_orphan: true, knowledge: Some(last), .. }) =
            state.inodes.find(number)
        {
            outcome = Ok(Answer::Stat(Stat { links: 0, ..last.stat }));
        }
        drop(state);
        then(outcome);
    });
}

/// Asks home about the file at once, whenever the answer is awaited.
pub fn look(
    volume: &Arc<Volume>,
    number: INodeNo,
    handle: Handle,
    asked: Asked,
) -> impl Future<Output = ()> + use<> {
    let (owned, (looked, look)) = (volume.clone(), oneshot::channel());
    verify(volume, number, asked);
    volume.session.call(Request::Look(handle), move |outcome| {
        if let Ok(Answer::Opened(opened)) = outcome {
            learn(&owned, &mut owned.state(), number, (opened.stat, opened.blob), asked);
        }
        let _ = looked.send(());
    });
    async { look.await.unwrap_or_default() }
}

/// Goes before a question about a file, so that the answer need not cost its kept contents.
pub fn verify(volume: &Arc<Volume>, number: INodeNo, asked: Asked) {
    send_verify(volume, &mut volume.state(), number, asked);
}

pub fn send_verify(volume: &Arc<Volume>, state: &mut State, number: INodeNo, asked: Asked) {
    let known = state.inodes.find(number).and_then(|inode| inode.knowledge.as_ref());
    let Some(digest) = known.and_then(Knowledge::digest) else { return };
    let Some((target, anchor)) = following::target(volume, state, number) else { return };
    let (owned, request) = (volume.clone(), Request::Verify { target, digest });
    volume.session.call(request.anchored(anchor), move |outcome| {
        let mut state = owned.state();
        let inode = state.inodes.find(number).filter(|inode| inode.changed < asked.stamp);
        let known = inode.and_then(|inode| inode.knowledge.as_mut());
        // An answer to a later question may have brought other contents.
        let Some(known) = known.filter(|known| known.asked.stamp <= asked.stamp) else {
            return;
        };
        match stat_in(outcome) {
            Ok(stat) if stat.number() == number.0 => known.confirm(stat, asked),
            _ => known.extents = Extents::default(),
        }
    });
}

/// Takes home's description of a file. If it shows a fresh change, a program may take that for a sign
/// that other files are ready, so all older knowledge is then in doubt.
pub fn learn(
    volume: &Volume,
    state: &mut State,
    number: INodeNo,
    (stat, blob): (Stat, Option<BlobId>),
    asked: Asked,
) {
    let Some(inode) = state.inodes.find(number) else { return };
    if number != INodeNo::ROOT && !inode.is_described_by(&stat) {
        // Its number has gone to a new file, which the kernel has yet to look up.
        inode.knowledge = None;
        return volume.session.fence.doubt_before(asked.stamp);
    }
    let is_outdated = inode.knowledge.as_ref().is_some_and(|known| known.asked.stamp > asked.stamp);
    if is_outdated || inode.changed > asked.stamp {
        return;
    }
    let is_as_known = match &mut inode.knowledge {
        // A directory's times change with every name in it, which is news only once it is looked up.
        Some(known) => {
            known.update(stat, blob, asked) || inode.is_directory || number == INodeNo::ROOT
        }
        unknown => {
            *unknown = Some(Knowledge::new(stat, blob, asked));
            inode.outline.take().is_some()
        }
    };
    if !is_as_known && is_fresh(volume, &stat) {
        volume.session.fence.doubt_before(asked.stamp);
    }
}

pub fn is_fresh(volume: &Volume, stat: &Stat) -> bool {
    protocol::is_fresh(stat.changed, volume.session.time_at_home())
}

/// For `access`, which the kernel calls straight after a lookup.
pub fn is_known_to_permit(volume: &Volume, horizon: Horizon, number: INodeNo, access: u32) -> bool {
    let mut state = volume.state();
    let inode = state.inodes.get(number);
    let is_current = inode.current(horizon).is_some();
    is_current && (access == libc::F_OK as u32 || inode.permits(access))
}

/// A thread is about to put something under a name.
pub fn tell_making(volume: &Volume, thread: u32, parent: INodeNo, name: &OsStr) {
    if let Some(member) = volume.session.fence.member_of(session_of(thread)) {
        volume.session.call(Request::Making(volume.child(parent, name).into(), member), drop);
    }
}

/// A thread asks for extended attributes, perhaps by a descriptor.
pub fn tell_asked(volume: &Volume, thread: u32, number: INodeNo) {
    if let Some(inode) = volume.state().inodes.find(number).filter(|it| !it.is_orphan) {
        volume.session.tell_seen(thread, (&inode.path, Question::Status), Seen::Unknown, number.0);
    }
}

/// A thread has a file's description, perhaps by `fstat` and with no lookup.
pub fn tell_described(volume: &Volume, thread: u32, number: INodeNo, stat: &Stat) {
    let mut state = volume.state();
    let Some(inode) = state.inodes.find(number).filter(|it| !it.is_orphan) else { return };
    let (asked, session) = ((inode.path.as_path(), Question::Status), &volume.session);
    if stat.is_regular() {
        let seen = seen(stat, inode.changed == Stamp::default());
        session.tell_seen(thread, asked, seen, Some(stat.identity().number));
    } else if stat.is_directory() && asks_for_time(thread, &inode.path) {
        let time = (stat.modified.seconds, stat.modified.nanoseconds);
        session.tell_seen(thread, asked, Seen::DirectoryTime, time);
    }
}

pub fn stat_in(outcome: Outcome) -> Result<Stat, i32> {
    match outcome? {
        Answer::Stat(stat) => Ok(stat),
        _ => Err(libc::EIO),
    }
}
