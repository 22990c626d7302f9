//! Making, renaming and removing files. Programs race for names, so every call that can pick a winner waits for home.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use causeway_fence::Horizon;
use fuser::{Generation, INodeNo};
use tokio::sync::oneshot;

use super::inode_cache::{InodeCache, State};
use super::knowledge::{Asked, Knowledge};
use super::lookup::Lookups;
use super::names::Finding;
use super::numbers::Numbers;
use super::rounds::{Questions, Reply};
use crate::protocol::{
    Answer, Handle, NewMode, Outcome, Request, Stat, inode_number, now_since_1970,
};

/// What the disk must have free beyond the writes that are on their way, for a new file and its name.
const NAME_ROOM_BYTES: u64 = 1 << 20;

type Name<'a> = (INodeNo, &'a OsStr);

/// A change of this name that is on its way to home.
struct Queued<T> {
    parent: INodeNo,
    path: PathBuf,
    answer: oneshot::Receiver<Result<T, i32>>,
}

/// Makes, renames and removes files.
pub struct NameCalls {
    pub cache: Arc<InodeCache>,
    pub lookups: Arc<Lookups>,
    numbers: Arc<Numbers>,
}

impl NameCalls {
    pub fn new(cache: Arc<InodeCache>, lookups: Arc<Lookups>, numbers: Arc<Numbers>) -> Arc<Self> {
        Arc::new(Self { cache, lookups, numbers })
    }

    /// Home's device, if making a file of this name is all but sure to succeed. Home hides some dot files.
    fn device_for(&self, state: &mut State, (parent, name): Name) -> Option<u64> {
        let device = state.inodes.get(parent).names.writable_device?;
        let has_room =
            self.cache.session.unanswered_bytes() + NAME_ROOM_BYTES <= *state.rooms.get(&device)?;
        (has_room && !name.as_encoded_bytes().starts_with(b".")).then_some(device)
    }

    /// A removed file must not linger at home.
    pub fn let_go_of_name(&self, state: &mut State, (parent, name): Name) {
        if let Some(number) = state.inodes.get(parent).names.last_known(name) {
            self.cache.drop_hold(state, number);
        }
    }

    /// The file that has this name and no other.
    fn named_only(&self, state: &mut State, (parent, name): Name) -> Option<INodeNo> {
        let number = state.inodes.get(parent).names.last_known(name)?;
        (state.inodes.find(number)?.knowledge.as_ref()?.stat.links == 1).then_some(number)
    }

    /// Records a change that this node has made, in a call that was `asked` then.
    fn set_name(
        &self,
        state: &mut State,
        (parent, name): Name,
        file: Option<INodeNo>,
        asked: Asked,
    ) {
        let (fence, directory) = (&self.cache.session.fence, state.inodes.get(parent));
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
        self: &Arc<Self>,
        horizon: Horizon,
        (parent, name): Name,
        flags: u32,
        mode: NewMode,
        then: impl FnOnce(Result<(Stat, Generation, Handle), i32>) + Send + 'static,
    ) {
        // A neighbour may be waiting for this name, as a sign that other files are ready.
        self.cache.session.fence.share(horizon);
        let mut state = self.cache.state();
        let finding = state.inodes.get(parent).names.find(name, horizon);
        let device = self.device_for(&mut state, (parent, name));
        let is_exclusive = flags as i32 & libc::O_EXCL != 0;
        let must_wait = is_exclusive || !self.cache.session.has_spare_descriptor();
        let (Finding::Absent(absent), Some(device), false) = (finding, device, must_wait) else {
            drop(state);
            let name = name.to_owned();
            let queue = move |this: &Arc<Self>| this.queue_create((parent, name), flags, mode);
            return self.in_next_round(queue, then);
        };
        let (handle, path) =
            (self.cache.session.new_handle(), state.inodes.get(parent).path.join(name));
        let number = self.cache.session.new_provisional_number();
        let stat = new_file(device, number, mode, state.inodes.get(parent).names.new_group);
        // Without `O_TRUNC`, the file is empty only if the name really was free.
        let asked = if flags as i32 & libc::O_TRUNC != 0 { self.cache.asking() } else { absent };
        let this = self.clone();
        let request = Request::Create {
            path: path.clone().into(),
            handle,
            flags,
            mode,
            number: Some(number),
        };
        self.numbers.expect_file();
        self.cache
            .session
            .defer(self.cache.inside(&mut state, &[parent], request.deferred()), move |outcome| {
                this.numbers.note_number_at_home(number, outcome)
            });
        let inode = state.inodes.found(path, &stat);
        let known = Knowledge::new(Stat { links: 0, ..stat }, None, asked);
        inode.knowledge = Some(Knowledge { stamped_here: Some(Instant::now()), ..known });
        inode.parent = Some(parent);
        inode.permitted = (stat.mode >> 6 & (libc::R_OK | libc::W_OK) as u32, stat.mode);
        self.set_name(&mut state, (parent, name), Some(INodeNo(number)), self.cache.asking());
        state.inodes.get(parent).names.expect_new_names();
        state.inodes.count_kept(INodeNo(number));
        state.add_file(INodeNo(number), handle, flags);
        drop(state);
        then(Ok((stat, Generation(0), handle)));
    }

    fn queue_create(
        self: &Arc<Self>,
        (parent, name): (INodeNo, OsString),
        flags: u32,
        mode: NewMode,
    ) -> Queued<(Stat, Generation, Handle)> {
        let (handle, path) = (self.cache.session.new_handle(), self.cache.child(parent, &name));
        let request =
            Request::Create { path: path.clone().into(), handle, flags, mode, number: None };
        let request = self.cache.inside(&mut self.cache.state(), &[parent], request);
        let ((answered, answer), place) = (oneshot::channel(), path.clone());
        self.cache.change_names(request, move |cache, asked, outcome| {
            let Ok(Answer::Opened(opened)) = outcome else {
                let _ = answered.send(Err(outcome.err().unwrap_or(libc::EIO)));
                return;
            };
            let (mut state, number) = (cache.state(), INodeNo(opened.stat.number()));
            let names = &mut state.inodes.get(parent).names;
            names.set(&name, Some(number), asked, &cache.session.fence);
            let inode = state.inodes.found(path, &opened.stat);
            inode.parent = Some(parent);
            let generation = Generation(inode.generation);
            cache.opened(&mut state, number, (handle, flags), opened, asked);
            let _ = answered.send(Ok((opened.stat, generation, handle)));
        });
        Queued { parent, path: place, answer }
    }

    pub fn unlink(self: &Arc<Self>, name: Name, then: impl FnOnce(Outcome) + Send + 'static) {
        let request =
            Request::Remove { path: self.cache.child(name.0, name.1).into(), directory: false };
        let mut state = self.cache.state();
        self.let_go_of_name(&mut state, name);
        let orphan = self.named_only(&mut state, name);
        let known = self.settled_version(&mut state, name);
        let request = self.cache.inside(&mut state, &[name.0], request);
        let (this, parent, name) = (self.clone(), name.0, name.1.to_owned());
        drop(state);
        // To remove a file that nobody has touched since the node last looked tells nothing of others.
        let is_news = move |outcome: &Outcome| match (outcome, known) {
            (Ok(Answer::Stat(removed)), Some(known)) => removed.version() != known.version(),
            _ => true,
        };
        self.cache.call_as_news(request, is_news, move |asked, outcome| {
            if outcome.is_ok() {
                this.set_name(&mut this.cache.state(), (parent, &name), None, asked);
                this.cache.state().inodes.orphaned(orphan);
            }
            then(outcome);
        });
    }

    pub fn remove_directory(
        self: &Arc<Self>,
        (parent, name): Name,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let request =
            Request::Remove { path: self.cache.child(parent, name).into(), directory: true };
        let request = self.cache.inside(&mut self.cache.state(), &[parent], request);
        self.cache.change_names(request, |cache, _, outcome| {
            if let Ok(Answer::Stat(stat)) = &outcome {
                cache.state().inodes.removed(stat);
            }
            then(outcome);
        });
    }

    pub fn rename(
        self: &Arc<Self>,
        (old, new): (Name, Name),
        flags: u32,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let [old, new] = [old, new].map(|(parent, name)| (parent, name.to_owned()));
        let queue =
            move |this: &Arc<Self>| this.queue_rename((old.0, &old.1), (new.0, &new.1), flags);
        self.in_next_round(queue, then);
    }

    fn queue_rename(self: &Arc<Self>, old: Name, new: Name, flags: u32) -> Queued<Answer> {
        let (from, to) = (self.cache.child(old.0, old.1), self.cache.child(new.0, new.1));
        let request = Request::Rename { from: from.clone().into(), to: to.clone().into(), flags };
        let mut state = self.cache.state();
        [old, new].into_iter().for_each(|name| self.let_go_of_name(&mut state, name));
        let is_exchange = flags & libc::RENAME_EXCHANGE != 0;
        let orphan = self.named_only(&mut state, new).filter(|_| !is_exchange);
        let [moved, displaced] =
            [old, new].map(|(parent, name)| state.inodes.get(parent).names.last_known(name));
        let request = self.cache.inside(&mut state, &[old.0, new.0], request);
        drop(state);
        let (left, old_parent, (parent, name)) = (from.clone(), old.0, (new.0, new.1.to_owned()));
        let (answered, answer) = oneshot::channel();
        self.cache.change_names(request, move |cache, _, outcome| {
            if outcome.is_ok() {
                let mut state = cache.state();
                // The name is likely to be that file's, whose kept contents home will then check.
                state.inodes.get(parent).names.expect(&name, moved);
                let moves =
                    [(moved, &*from, (parent, &*to)), (displaced, &*to, (old_parent, &*from))];
                state.inodes.renamed(&moves[..if is_exchange { 2 } else { 1 }]);
                state.inodes.orphaned(orphan);
            }
            let _ = answered.send(outcome);
        });
        self.cache.state().inodes.get(old.0).names.expect(old.1, None);
        Queued { parent: old.0, path: left, answer }
    }

    /// Makes a change, and renews the way to its name behind it. Both answers come in one round trip.
    fn in_next_round<T: Send + 'static>(
        self: &Arc<Self>,
        queue: impl FnOnce(&Arc<Self>) -> Queued<T> + Send + 'static,
        then: impl FnOnce(Result<T, i32>) + Send + 'static,
    ) {
        let this = self.clone();
        let change = move || -> Questions {
            let Queued { parent, path, answer } = queue(&this);
            Box::new(move || {
                let renewed = this.lookups.renew_way(parent, path);
                Box::pin(async move {
                    renewed.await;
                    let outcome = answer.await.unwrap_or(Err(libc::EIO));
                    Box::new(|| then(outcome)) as Reply
                })
            })
        };
        self.cache.session.rounds.add(&self.cache.runtime, Box::new(change));
    }

    /// What home said of the file of this name, if any later change must have altered its times.
    fn settled_version(&self, state: &mut State, (parent, name): Name) -> Option<Stat> {
        let number = state.inodes.get(parent).names.last_known(name)?;
        let known = state.inodes.find(number)?.knowledge.as_ref()?;
        let asked_at_home =
            self.cache.session.time_at_home().saturating_sub(known.asked.time.elapsed());
        known.stat.had_settled(asked_at_home).then_some(known.stat)
    }

    pub fn create_unnamed(
        self: &Arc<Self>,
        parent: INodeNo,
        flags: u32,
        mode: NewMode,
        then: impl FnOnce(Result<(Stat, Generation, Handle), i32>) + Send + 'static,
    ) {
        let (this, handle, asked) =
            (self.clone(), self.cache.session.new_handle(), self.cache.asking());
        let path = self.cache.state().inodes.get(parent).path.clone();
        let directory = OsString::from(&path);
        let request =
            move |_| Request::CreateUnnamed { directory: directory.clone(), handle, flags, mode };
        self.cache.call_about(parent, request, move |outcome| {
            let Ok(Answer::Opened(opened)) = outcome else {
                return then(Err(outcome.err().unwrap_or(libc::EIO)));
            };
            let mut state = this.cache.state();
            // The kernel shows such a file under this name too.
            let name = format!("#{}", opened.stat.inode);
            let inode = state.inodes.found(path.join(name), &opened.stat);
            inode.knowledge = None;
            let generation = Generation(inode.generation);
            this.cache.opened(
                &mut state,
                INodeNo(opened.stat.number()),
                (handle, flags),
                opened,
                asked,
            );
            drop(state);
            then(Ok((opened.stat, generation, handle)));
        });
    }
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
