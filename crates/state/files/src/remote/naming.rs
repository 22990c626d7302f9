//! Making, renaming and removing files. Where no other node can be racing for the name, the rank does not wait.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use causeway_fence::{Horizon, Stamp};
use fuser::{Generation, INodeNo};
use futures::future::OptionFuture;
use tokio::sync::oneshot;

use super::state::State;
use super::state::knowledge::{Asked, Knowledge};
use super::state::names::Finding;
use super::volume::Volume;
use super::{families, following, holds, leases, lookup, numbers, opening};
use crate::census::Family;
use crate::protocol::{
    Answer, Handle, NewMode, Outcome, Request, Stat, inode_number, now_since_1970,
};

/// What the disk must have free beyond the writes that are on their way, for a new file and its name.
const NAME_ROOM_BYTES: u64 = 1 << 20;

type Name<'a> = (INodeNo, &'a OsStr);

/// Makes a change of names that the rank waits for. Programs use those as locks, and so the answer is news.
pub fn change_names(
    volume: &Arc<Volume>,
    request: Request,
    then: impl FnOnce(&Arc<Volume>, Asked, Outcome) + Send + 'static,
) {
    let owned = volume.clone();
    call_as_news(volume, request, |_| true, move |asked, outcome| then(&owned, asked, outcome));
}

/// If the answer `is_news`, it puts in doubt all that was asked before the call. What is asked behind it stays good.
fn call_as_news(
    volume: &Arc<Volume>,
    request: Request,
    is_news: impl FnOnce(&Outcome) -> bool + Send + 'static,
    then: impl FnOnce(Asked, Outcome) + Send + 'static,
) {
    let fence = volume.session.fence.clone();
    volume.session.call_stamped(request, move |queued, outcome| {
        if is_news(&outcome) {
            fence.doubt_before(queued.stamp);
        }
        then(queued, outcome);
    });
}

/// Home's device, if a change to this name is all but sure to succeed. Home hides some dot files.
fn device_for(volume: &Volume, state: &mut State, (parent, name): Name) -> Option<u64> {
    let device = state.inodes.get(parent).names.writable_device?;
    let has_room = volume.session.unanswered_bytes() + NAME_ROOM_BYTES <= state.rooms.on(device);
    (has_room && !name.as_encoded_bytes().starts_with(b".")).then_some(device)
}

/// Home recalls no lease for its holder's own change, and a removed file must not linger there.
pub fn let_go_of_name(volume: &Volume, state: &mut State, (parent, name): Name) {
    if let Some(number) = state.inodes.get(parent).names.last_known(name) {
        leases::let_go(volume, state, number);
        holds::drop_hold(volume, state, number);
    }
}

/// The file that has this name and no other.
fn named_only(state: &mut State, (parent, name): Name) -> Option<INodeNo> {
    let number = state.inodes.get(parent).names.last_known(name)?;
    (state.inodes.find(number)?.knowledge.as_ref()?.stat.links == 1).then_some(number)
}

/// Records a change that this node has made, in a call that was `asked` then.
fn set_name(
    volume: &Volume,
    state: &mut State,
    (parent, name): Name,
    file: Option<INodeNo>,
    asked: Asked,
) {
    let (fence, directory) = (&volume.session.fence, state.inodes.get(parent));
    let before = directory.names.last_known(name).filter(|&before| Some(before) != file);
    directory.names.set(name, file, asked, fence);
    directory.change_entry(fence);
    // A file that is renamed loses one name and gains another.
    for (number, gain) in [(before, -1), (file, 1)] {
        if let Some(inode) = number.and_then(|number| state.inodes.find(number)) {
            inode.changed = fence.stamp();
            let links = inode.knowledge.as_mut().map(|known| &mut known.stat.links);
            links.into_iter().for_each(|links| *links = links.saturating_add_signed(gain));
        }
    }
}

pub fn create(
    volume: &Arc<Volume>,
    horizon: Horizon,
    (parent, name): Name,
    flags: u32,
    mode: NewMode,
    then: impl FnOnce(Result<(Stat, Generation, Handle), i32>) + Send + 'static,
) {
    // A neighbour may be waiting for this name, as a sign that other files are ready.
    volume.session.fence.share(horizon);
    let (handle, path) = (volume.session.new_handle(), volume.child(parent, name));
    let request =
        |number| Request::Create { path: path.clone().into(), handle, flags, mode, number };
    let mut state = volume.state();
    state.inodes.get(parent).names.note_new_file();
    let finding = state.inodes.get(parent).names.find(name, horizon);
    let device = device_for(volume, &mut state, (parent, name));
    let is_exclusive = flags as i32 & libc::O_EXCL != 0;
    let found = if let Finding::Absent(asked) = finding { asked.stamp } else { Stamp::default() };
    let may_race =
        is_exclusive && !families::has_family(volume, &mut state, parent, Family::of(name), found);
    let must_wait = may_race || !volume.session.has_spare_descriptor();
    let (Finding::Absent(absent), Some(device), false) = (finding, device, must_wait) else {
        let (request, name) =
            (following::inside(volume, &mut state, &[parent], request(None)), name.to_owned());
        drop(state);
        let ((answered, answer), place) = (oneshot::channel(), path.clone());
        change_names(volume, request, move |owned, asked, outcome| match outcome {
            Ok(Answer::Opened(opened)) => {
                let (mut state, number) = (owned.state(), INodeNo(opened.stat.number()));
                state.inodes.get(parent).names.set(
                    &name,
                    Some(number),
                    asked,
                    &owned.session.fence,
                );
                let inode = state.inodes.found(path, &opened.stat);
                inode.parent = Some(parent);
                let generation = Generation(inode.generation);
                opening::note_opened(owned, &mut state, number, (handle, flags), opened, asked);
                drop(state);
                let _ = answered.send(Ok((opened.stat, generation, handle)));
            }
            other => _ = answered.send(Err(other.err().unwrap_or(libc::EIO))),
        });
        // Whoever expected to win is likely to make another.
        let is_free = matches!(finding, Finding::Absent(_));
        let way = OptionFuture::from(is_free.then(|| lookup::renew_way(volume, parent, place)));
        return drop(volume.runtime.spawn(async move {
            way.await;
            then(answer.await.unwrap_or(Err(libc::EIO)));
        }));
    };
    let number = volume.session.new_provisional_number();
    let stat = new_file(device, number, mode, state.inodes.get(parent).names.new_group);
    // Without `O_TRUNC`, the file is empty only if the name really was free.
    let asked = if flags as i32 & libc::O_TRUNC != 0 { volume.asking() } else { absent };
    let owned = volume.clone();
    state.numbers.expect();
    volume.session.defer(
        following::inside(volume, &mut state, &[parent], request(Some(number)).deferred()),
        move |outcome| numbers::note_number_at_home(&owned, number, outcome),
    );
    let inode = state.inodes.found(path, &stat);
    let known = Knowledge::new(Stat { links: 0, ..stat }, None, asked);
    inode.knowledge = Some(Knowledge { stamped_here: Some(Instant::now()), ..known });
    inode.parent = Some(parent);
    inode.permitted = (stat.mode >> 6 & (libc::R_OK | libc::W_OK) as u32, stat.mode);
    set_name(volume, &mut state, (parent, name), Some(INodeNo(number)), volume.asking());
    state.inodes.count_kept(INodeNo(number));
    state.add_file(INodeNo(number), handle, flags);
    drop(state);
    then(Ok((stat, Generation(0), handle)));
}

pub fn unlink(volume: &Arc<Volume>, name: Name, then: impl FnOnce(Outcome) + Send + 'static) {
    let request = Request::Remove { path: volume.child(name.0, name.1).into(), directory: false };
    let mut state = volume.state();
    let_go_of_name(volume, &mut state, name);
    let orphan = named_only(&mut state, name);
    if device_for(volume, &mut state, name).is_some()
        && families::own_file(volume, &mut state, name).is_some()
    {
        volume
            .session
            .defer(following::inside(volume, &mut state, &[name.0], request.deferred()), drop);
        set_name(volume, &mut state, name, None, volume.asking());
        state.inodes.orphaned(orphan);
        drop(state);
        return then(Ok(Answer::Done));
    }
    let known = settled_version(volume, &mut state, name);
    let request = following::inside(volume, &mut state, &[name.0], request);
    let (owned, parent, name) = (volume.clone(), name.0, name.1.to_owned());
    drop(state);
    // To remove a file that nobody has touched since the node last looked tells nothing of others.
    let is_news = move |outcome: &Outcome| match (outcome, known) {
        (Ok(Answer::Stat(removed)), Some(known)) => removed.version() != known.version(),
        _ => true,
    };
    call_as_news(volume, request, is_news, move |asked, outcome| {
        if outcome.is_ok() {
            set_name(&owned, &mut owned.state(), (parent, &name), None, asked);
            owned.state().inodes.orphaned(orphan);
        }
        then(outcome);
    });
}

pub fn remove_directory(
    volume: &Arc<Volume>,
    (parent, name): Name,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let request = Request::Remove { path: volume.child(parent, name).into(), directory: true };
    let request = following::inside(volume, &mut volume.state(), &[parent], request);
    change_names(volume, request, |volume, _, outcome| {
        if let Ok(Answer::Stat(stat)) = &outcome {
            volume.state().inodes.removed(stat);
        }
        then(outcome);
    });
}

pub fn rename(
    volume: &Arc<Volume>,
    (old, new): (Name, Name),
    flags: u32,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let (from, to) = (volume.child(old.0, old.1), volume.child(new.0, new.1));
    let request = Request::Rename { from: from.clone().into(), to: to.clone().into(), flags };
    let mut state = volume.state();
    [old, new].into_iter().for_each(|name| let_go_of_name(volume, &mut state, name));
    let is_exchange = flags & libc::RENAME_EXCHANGE != 0;
    let orphan = named_only(&mut state, new).filter(|_| !is_exchange);
    let devices = [old, new].map(|name| device_for(volume, &mut state, name));
    if let Some(number) = families::own_file(volume, &mut state, old)
        && flags == 0
        && matches!(devices, [Some(one), Some(other)] if one == other)
    {
        volume.session.defer(
            following::inside(volume, &mut state, &[old.0, new.0], request.deferred()),
            drop,
        );
        set_name(volume, &mut state, new, Some(number), volume.asking());
        set_name(volume, &mut state, old, None, volume.asking());
        state.inodes.renamed(&[(Some(number), &from, (new.0, &to))]);
        state.inodes.orphaned(orphan);
        drop(state);
        return then(Ok(Answer::Done));
    }
    let [moved, displaced] =
        [old, new].map(|(parent, name)| state.inodes.get(parent).names.last_known(name));
    let request = following::inside(volume, &mut state, &[old.0, new.0], request);
    drop(state);
    let (left, old_parent, (parent, name)) = (from.clone(), old.0, (new.0, new.1.to_owned()));
    let (answered, answer) = oneshot::channel();
    change_names(volume, request, move |volume, _, outcome| {
        if outcome.is_ok() {
            let mut state = volume.state();
            // The name is likely to be that file's, whose kept contents home will then check.
            state.inodes.get(parent).names.expect(&name, moved);
            let moves = [(moved, &*from, (parent, &*to)), (displaced, &*to, (old_parent, &*from))];
            state.inodes.renamed(&moves[..if is_exchange { 2 } else { 1 }]);
            state.inodes.orphaned(orphan);
        }
        let _ = answered.send(outcome);
    });
    // A rank that renames one file goes on to make the next, and must then know which names are free.
    let census = lookup::ask_for_census(volume, old.0, left);
    volume.runtime.spawn(async move {
        census.await;
        then(answer.await.unwrap_or(Err(libc::EIO)));
    });
}

/// What home said of the file of this name, if any later change must have altered its times.
fn settled_version(volume: &Volume, state: &mut State, (parent, name): Name) -> Option<Stat> {
    let number = state.inodes.get(parent).names.last_known(name)?;
    let known = state.inodes.find(number)?.knowledge.as_ref()?;
    let asked_at_home = volume.session.time_at_home().saturating_sub(known.asked.time.elapsed());
    known.stat.had_settled(asked_at_home).then_some(known.stat)
}

fn new_file(device: u64, number: u64, mode: NewMode, group: Option<u32>) -> Stat {
    let now = SystemTime::now().into();
    Stat {
        device,
        // Taking a number of a number gives the inode back.
        inode: inode_number(device, number),
        generation: 0,
        mode: libc::S_IFREG | mode.asked & !mode.umask & 0o7777,
        owner: None,
        group,
        links: 1,
        size: 0,
        blocks: 0,
        accessed: now,
        modified: now,
        changed: now_since_1970(),
    }
}
