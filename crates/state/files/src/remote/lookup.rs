//! Finding a file by its name, without a call to home where that is safe.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::state::State;
use super::state::holds::Confirmation;
use super::state::inodes::Inode;
use super::state::knowledge::Asked;
use super::state::names::Finding;
use super::volume::Volume;
use super::{describing, following, holds, standing};
use crate::protocol::{Answer, Request, Sighting, Stat, Urgency};

/// Home has to read each file of a batch.
const VERIFIED_BATCH_BYTES_MAX: u64 = 32 << 20;

/// How many names below a directory are asked for along with it.
const NAMES_AHEAD_MAX: usize = 32;

/// A file, with the time at which home was asked if this is its answer.
pub type Found = Result<(Stat, Option<Asked>), i32>;

/// Gives the file at this path. `parent` is its directory, if the volume has that.
pub fn look_up(
    volume: &Arc<Volume>,
    thread: u32,
    parent: Option<INodeNo>,
    path: PathBuf,
    then: impl FnOnce(Found) + Send + 'static,
) {
    let (owned, place) = (volume.clone(), path.clone());
    let then = move |found: Found| {
        let mut state = owned.state();
        // A path's directories come before its file.
        let is_end = !found.is_ok_and(|(stat, _)| !stat.is_regular());
        let is_retry = is_end && state.holds.retrying.remove(&thread);
        // If the directory turned out to have moved, the caller's path may lead elsewhere by now.
        let directory = parent.and_then(|parent| state.inodes.find(parent));
        let is_in_place = directory.is_none_or(|it| Some(&*it.path) == place.parent());
        if let Some((stat, asked)) = found.ok().filter(|(stat, _)| stat.is_regular()) {
            let confirmation = match asked {
                Some(_) if is_retry => Confirmation::Final,
                Some(_) if is_in_place => Confirmation::Fresh,
                _ => Confirmation::None,
            };
            state.holds.note_lookup(thread, INodeNo(stat.number()), confirmation);
        }
        drop(state);
        then(found)
    };
    let (horizon, mut state) = (volume.horizon(thread), volume.state());
    let is_retrying = state.holds.retrying.contains(&thread);
    let (Some(parent), Some(name), false) = (parent, path.file_name(), is_retrying) else {
        let urgency = if is_retrying { Urgency::LastTry } else { Urgency::Awaited };
        return send_lookup(volume, &mut state, parent, path, (volume.asking(), urgency), then);
    };
    state.inodes.get(parent).names.note_use(name);
    let names = &state.inodes.get(parent).names;
    let (finding, before) = (names.find(name, horizon), names.last_found(name));
    let is_kept = |&(number, found): &(INodeNo, Stamp)| {
        state
            .inodes
            .find(number)
            .is_some_and(|inode| inode.keeps_name(&volume.session.fence, horizon, found))
    };
    match before.filter(is_kept).map_or(finding, |(number, _)| Finding::Present(number)) {
        Finding::Present(number) => {
            let inode = state.inodes.find(number);
            let known = |inode: &mut Inode| {
                Some((inode.stat_for_lookup(horizon)?, std::mem::take(&mut inode.was_batched)))
            };
            if let Some((stat, was_batched)) = inode.and_then(known) {
                state.batches.count_lookup(was_batched);
                // A new directory that is never entered is likely to be a lock, for whose removal the
                // caller polls. Its holder sends no message when it lets go.
                let is_lock = stat.mode & libc::S_IFMT == libc::S_IFDIR
                    && describing::is_fresh(volume, &stat)
                    && !state.inodes.get(number).names.are_used();
                let renews = is_lock && state.inodes.get(parent).names.begin_early_renewal();
                drop(state);
                if renews {
                    renew_name(volume, parent, path);
                }
                return then(Ok((stat, None)));
            }
        }
        Finding::Absent(asked) => {
            let renews = state.inodes.get(parent).names.begin_renewal(asked);
            drop(state);
            if renews {
                renew_name(volume, parent, path);
            }
            return then(Err(libc::ENOENT));
        }
        Finding::Unknown => {}
    }
    drop(state);
    ask_for_name(volume, parent, path, then);
}

/// Asks in the background.
fn renew_name(volume: &Arc<Volume>, parent: INodeNo, path: PathBuf) {
    let owned = volume.clone();
    ask_for_name(volume, parent, path, move |_| {
        if let Some(parent) = owned.state().inodes.find(parent) {
            parent.names.end_renewal()
        }
    });
}

/// Asks which names are free, along with a path that is about to be.
pub fn ask_for_census(
    volume: &Arc<Volume>,
    parent: INodeNo,
    path: PathBuf,
) -> impl Future<Output = ()> + use<> {
    let name = path.file_name().expect("it is in a directory");
    volume.state().inodes.get(parent).names.expect(name, None);
    let (answered, answer) = tokio::sync::oneshot::channel();
    ask_for_name(volume, parent, path, |_| _ = answered.send(()));
    async { answer.await.unwrap_or_default() }
}

/// Goes behind a call that makes a file at `path`, and whose answer will put all in doubt. It asks again for what the
/// next new file beside that one needs: the directories on the way, and which names are free.
pub fn renew_way(
    volume: &Arc<Volume>,
    parent: INodeNo,
    path: PathBuf,
) -> impl Future<Output = ()> + use<> {
    let (mut state, asked) = (volume.state(), volume.asking());
    let mut directory = parent;
    for _ in 0..NAMES_AHEAD_MAX {
        let inode = state.inodes.get(directory);
        let (above, place) = (inode.parent, inode.path.clone());
        let is_above = |above: &INodeNo| {
            state.inodes.find(*above).is_some_and(|it| Some(&*it.path) == place.parent())
        };
        let Some(above) = above.filter(is_above) else { break };
        send_lookup(volume, &mut state, Some(above), place, (asked, Urgency::Beside), drop);
        directory = above;
    }
    let (answered, answer) = tokio::sync::oneshot::channel();
    send_lookup(volume, &mut state, Some(parent), path, (asked, Urgency::Beside), |_| {
        _ = answered.send(())
    });
    async { answer.await.unwrap_or_default() }
}

fn ask_for_name(
    volume: &Arc<Volume>,
    parent: INodeNo,
    path: PathBuf,
    then: impl FnOnce(Found) + Send + 'static,
) {
    let mut state = volume.state();
    let asked = volume.asking();
    let name = path.file_name().expect("it is in a directory");
    if let Some(number) = state.inodes.get(parent).names.last_known(name) {
        verify_from(volume, &mut state, number, asked);
        standing::keep_open(volume, &mut state, number, asked.stamp);
        renew_below(volume, &mut state, number, asked);
    }
    send_lookup(volume, &mut state, Some(parent), path, (asked, Urgency::Awaited), then);
}

/// A path is likely to go on from a directory as the last few did, and each part would cost a round trip.
fn renew_below(volume: &Arc<Volume>, state: &mut State, top: INodeNo, asked: Asked) {
    let (mut pending, mut left) = (vec![top], NAMES_AHEAD_MAX);
    while let Some(number) = pending.pop() {
        let Some(directory) = state.inodes.find(number) else { continue };
        for (name, file) in directory.names.last_used().into_iter().take(left) {
            let path = state.inodes.get(number).path.join(name);
            describing::send_verify(volume, state, file, asked);
            send_lookup(volume, state, Some(number), path, (asked, Urgency::Beside), drop);
            pending.push(file);
            left -= 1;
        }
    }
}

/// Every answer about a name goes through here, whether or not somebody waits for it.
fn send_lookup(
    volume: &Arc<Volume>,
    state: &mut State,
    parent: Option<INodeNo>,
    path: PathBuf,
    (asked, urgency): (Asked, Urgency),
    then: impl FnOnce(Found) + Send + 'static,
) {
    let name = path.file_name().unwrap_or_default().to_owned();
    let directory = parent.and_then(|parent| state.inodes.find(parent));
    let wants_census = directory.is_some_and(|it| match urgency {
        Urgency::Beside => it.names.expects_new_name(),
        _ => it.names.wants_census(&name),
    });
    let (owned, hold) = (volume.clone(), volume.session.new_handle());
    let request = Request::LookUp { path: path.into(), wants_census, hold, urgency };
    volume.session.call(
        following::inside(volume, state, parent.as_slice(), request),
        move |outcome| {
            let Ok(Answer::Sighted(sighting)) = outcome else {
                let error = outcome.err().unwrap_or(libc::EIO);
                // The directory has gone.
                if matches!(error, libc::ENOENT | libc::ESTALE) {
                    owned.session.fence.doubt_before(asked.stamp);
                }
                return then(Err(error));
            };
            let (file, moved_to) = (sighting.file, sighting.moved_to.clone().map(PathBuf::from));
            let mut state = owned.state();
            if let Some((device, room)) = sighting.room {
                state.rooms.note(device, room);
            }
            let root = &state.inodes.get(INodeNo::ROOT).path;
            let has_strayed = moved_to.as_ref().is_some_and(|path| !path.starts_with(root));
            state.has_strays |= has_strayed;
            if let Some(stat) = file.filter(|_| sighting.is_held) {
                holds::take_hold(&owned, &mut state, &stat, hold);
            }
            let has_moved = parent.is_some_and(|parent| {
                learn_name(&owned, &mut state, (parent, &name), sighting, asked)
            });
            file.inspect(|&stat| {
                describing::learn(&owned, &mut state, INodeNo(stat.number()), (stat, None), asked)
            });
            drop(state);
            let answer = move || then(file.map(|stat| (stat, Some(asked))).ok_or(libc::ENOENT));
            match moved_to.filter(|_| has_moved) {
                Some(path) => following::visit(&owned, path, answer),
                None => answer(),
            }
        },
    );
}

/// A name that has come, gone or passed to another file may be a sign that other files are ready, so
/// all older knowledge is then in doubt. Says whether the directory has a new path.
fn learn_name(
    volume: &Volume,
    state: &mut State,
    (parent, name): (INodeNo, &OsStr),
    mut sighting: Sighting,
    asked: Asked,
) -> bool {
    let Some(directory) = state.inodes.find(parent) else { return false };
    let (names, fence) = (&mut directory.names, &volume.session.fence);
    let file = sighting.file.map(|stat| INodeNo(stat.number()));
    let is_news = match names.last_seen(name) {
        Some((_, seen)) if seen > asked.stamp => false,
        Some((before, _)) => before != file,
        None => sighting.file.is_some_and(|stat| describing::is_fresh(volume, &stat)),
    };
    names.set(name, file, asked, fence);
    names.note_prospects(&mut sighting, asked);
    let moved_to = sighting.moved_to.map(PathBuf::from).filter(|path| *path != directory.path);
    let has_moved = moved_to.map(|path| directory.path = path).is_some();
    if is_news || has_moved {
        fence.doubt_before(asked.stamp);
    }
    has_moved
}

/// Has home check this file's kept contents, and the names and contents of the files that were kept after
/// it. For a long one that was read through the caches, its times tell.
fn verify_from(volume: &Arc<Volume>, state: &mut State, first: INodeNo, asked: Asked) {
    if state.inodes.kept_from(first).next().is_none() {
        return;
    }
    let horizon = volume.session.fence.horizon(None);
    // A node's ranks look their program up together, and each would have all the others' files checked again.
    let is_asked = |inode: &Inode| inode.last_batch.is_some_and(|it| it.is_current(horizon));
    if is_asked(state.inodes.get(first)) {
        return describing::send_verify(volume, state, first, asked);
    }
    let count = state.batches.begin(asked, horizon);
    let numbers: Vec<_> = state.inodes.kept_from(first).take(count).collect();
    let mut bytes = 0;
    for number in numbers {
        let inode = state.inodes.get(number);
        let is_doubted = number == first || !is_asked(inode) && inode.current(horizon).is_none();
        let known = inode.knowledge.as_ref().filter(|_| is_doubted);
        let Some(known) = known.filter(|it| it.is_verifiable() || it.blob.is_some()) else {
            continue;
        };
        bytes += if known.is_verifiable() { known.stat.size } else { 0 };
        let (parent, path) = (inode.parent, inode.path.clone());
        (inode.was_batched, inode.last_batch) = (number != first, Some(asked));
        describing::send_verify(volume, state, number, asked);
        if number != first {
            send_lookup(volume, state, parent, path, (asked, Urgency::Beside), drop);
        }
        if bytes > VERIFIED_BATCH_BYTES_MAX {
            break;
        }
    }
}
