//! The mount's part in the calls that a keeper makes for its rank; see [`causeway_watch::mounted`].

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use causeway_watch::mounted::{ALIAS_PREFIX, DESTINATION, LINK, RENAME};
use fuser::{INodeNo, ReplyIoctl};

use super::caller;
use super::following::Reach;
use super::replies::errno;
use super::unlocked::Pending;
use super::volume::Volume;
use crate::protocol::{Anchor, Answer, Handle, Outcome, Request};

/// By the keepers' threads, for all of a node's volumes.
#[derive(Default)]
pub struct Forwarded {
    pub have_renamed: HashSet<u32>,
    destinations: HashMap<u32, Name>,
    pub unlocked: Pending,
}

/// A name in a directory that its keeper holds open.
struct Name {
    volume: Arc<Volume>,
    parent: INodeNo,
    name: OsString,
}

impl Name {
    /// For a request that changes it.
    fn place(&self) -> (OsString, Anchor) {
        let path = self.volume.child(self.parent, &self.name).into();
        let mut state = self.volume.state();
        self.volume.let_go_of_name(&mut state, (self.parent, &self.name));
        (path, self.volume.anchor_in(&mut state, self.parent))
    }

    /// Its volume has had no part in the change.
    fn relearn(&self) -> impl Future<Output = ()> + use<> {
        self.volume.state().inodes.get(self.parent).names.expect(&self.name, None);
        self.volume.renew_way(self.parent, self.volume.child(self.parent, &self.name))
    }
}

/// The last append through a descriptor, and what has been read on from there.
#[derive(Clone, Copy)]
pub struct Append {
    /// Where the kernel takes it to have ended.
    pub believed_end: u64,
    /// Absent if only home knows.
    pub end: Option<u64>,
}

/// The name that an attribute has at home.
pub fn name_at_home(name: &OsStr) -> OsString {
    let bytes = name.as_bytes();
    OsStr::from_bytes(bytes.strip_prefix(ALIAS_PREFIX.as_bytes()).unwrap_or(bytes)).into()
}

fn appended_to(outcome: Outcome) -> Result<u64, i32> {
    match outcome? {
        Answer::Written { appended_to, .. } => Ok(appended_to),
        _ => Err(libc::EIO),
    }
}

pub fn is_forwarded(attribute: &OsStr) -> bool {
    [DESTINATION, RENAME, LINK].iter().any(|name| attribute == *name)
}

impl Volume {
    /// Renames or links into another volume, which home may have on the same disk.
    pub fn take_forwarded(
        self: &Arc<Self>,
        (thread, number): (u32, INodeNo),
        (attribute, value): (&OsStr, &[u8]),
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let here = |name| Name {
            volume: self.clone(),
            parent: number,
            name: OsStr::from_bytes(name).into(),
        };
        let destinations = &mut self.session.forwarded.lock().unwrap().destinations;
        if attribute == DESTINATION {
            destinations.insert(thread, here(value));
            return then(Ok(Answer::Done));
        }
        let Some(new) = destinations.remove(&thread) else { return then(Err(libc::EINVAL)) };
        let (to, new_anchor) = new.place();
        let finish = move |old: Option<Name>, outcome| {
            new.volume.runtime.clone().spawn(async move {
                let names = old.iter().chain([&new]);
                futures::future::join_all(names.map(Name::relearn)).await;
                then(outcome)
            });
        };
        match value.split_first_chunk().map(|(flags, name)| (u32::from_ne_bytes(*flags), name)) {
            _ if attribute == LINK => {
                let link = move |from, anchor| {
                    let link = Request::Link { from, to: to.clone() };
                    Request::Anchored(vec![anchor, new_anchor], link.into())
                };
                let fence = self.session.fence.clone();
                self.call_anchored((number, Reach::Anyhow), link, move |asked, outcome| {
                    fence.doubt_before(asked.stamp);
                    finish(None, outcome)
                });
            }
            Some((flags @ (0 | libc::RENAME_NOREPLACE | libc::RENAME_EXCHANGE), name)) => {
                let old = here(name);
                let (from, old_anchor) = old.place();
                self.state().has_strays = true;
                let rename = Request::Rename { from, to, flags };
                let request = Request::Anchored(vec![old_anchor, new_anchor], rename.into());
                self.change_names(request, |_, _, outcome| finish(Some(old), outcome));
            }
            _ => finish(None, Err(libc::EINVAL)),
        }
    }

    /// A program's own read. After an append, the kernel may be wrong about the descriptor's position.
    pub async fn read_for(
        self: &Arc<Self>,
        (thread, number, handle): (u32, INodeNo, Handle),
        offset: u64,
        length: u32,
    ) -> Outcome {
        let horizon = self.horizon(thread);
        let append = self.state().files.get(&handle).and_then(|file| file.last_append);
        let append = append.filter(|it| it.believed_end == offset && it.end != Some(offset));
        let start = match append {
            Some(append) if caller::is_reading_on(thread).await => match append.end {
                Some(end) => end,
                None => appended_to(self.session.ask(Request::Room(handle)).await)?,
            },
            _ => return self.read(horizon, number, handle, offset, length).await,
        };
        let answer = self.read(horizon, number, handle, start, length).await?;
        if let (Answer::Bytes(bytes), Some(file)) = (&answer, self.state().files.get_mut(&handle)) {
            let read = bytes.len() as u64;
            file.last_append =
                Some(Append { believed_end: offset + read, end: Some(start + read) });
        }
        Ok(answer)
    }

    pub fn tell_true_position(
        self: &Arc<Self>,
        (thread, number, handle): (u32, INodeNo, Handle),
        position: &[u8],
        reply: ReplyIoctl,
    ) {
        let (mut state, position) = (self.state(), position.try_into().map(u64::from_ne_bytes));
        let (Some(file), Ok(position)) = (state.files.get_mut(&handle), position) else {
            return reply.error(fuser::Errno::EINVAL);
        };
        file.borrower = Some(thread);
        let append = file.last_append.take().filter(|append| append.believed_end == position);
        if let Some(end) = append.map_or(Some(position), |append| append.end) {
            return reply.ioctl(0, &end.to_ne_bytes());
        }
        // Python asks after each line of a log.
        self.seek_lease(&mut state, number, handle);
        self.session.call(Request::Room(handle), |outcome| match appended_to(outcome) {
            Ok(end) => reply.ioctl(0, &end.to_ne_bytes()),
            Err(error) => reply.error(errno(Err(error))),
        });
    }
}
