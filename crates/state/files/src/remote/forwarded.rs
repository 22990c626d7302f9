//! The mount's part in the calls that a keeper makes for its rank; see [`causeway_watch::mounted`].

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use causeway_watch::mounted::{ALIAS_PREFIX, DESTINATION, LINK, RENAME};
use fuser::INodeNo;

use super::following::Reach;
use super::naming::NameCalls;
use super::unlocked::Pending;
use crate::protocol::{Anchor, Answer, Outcome, Request};

/// By the keepers' threads, for all of a node's volumes.
#[derive(Default)]
pub struct Forwarded {
    pub have_renamed: HashSet<u32>,
    destinations: HashMap<u32, Name>,
    pub unlocked: Pending,
}

/// A name in a directory that its keeper holds open.
struct Name {
    naming: Arc<NameCalls>,
    parent: INodeNo,
    name: OsString,
}

impl Name {
    /// For a request that changes it.
    fn place(&self) -> (OsString, Anchor) {
        let path = self.naming.cache.child(self.parent, &self.name).into();
        let mut state = self.naming.cache.state();
        self.naming.let_go_of_name(&mut state, (self.parent, &self.name));
        (path, self.naming.cache.anchor_in(&mut state, self.parent))
    }

    /// Its volume has had no part in the change.
    fn relearn(&self) -> impl Future<Output = ()> + use<> {
        self.naming.cache.state().inodes.get(self.parent).names.expect(&self.name, None);
        self.naming.lookups.renew_way(self.parent, self.naming.cache.child(self.parent, &self.name))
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

pub fn appended_to(outcome: Outcome) -> Result<u64, i32> {
    match outcome? {
        Answer::Written { appended_to, .. } => Ok(appended_to),
        _ => Err(libc::EIO),
    }
}

pub fn is_forwarded(attribute: &OsStr) -> bool {
    [DESTINATION, RENAME, LINK].iter().any(|name| attribute == *name)
}

impl NameCalls {
    /// Renames or links into another volume, which home may have on the same disk.
    pub fn take_forwarded(
        self: &Arc<Self>,
        (thread, number): (u32, INodeNo),
        (attribute, value): (&OsStr, &[u8]),
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let here = |name| Name {
            naming: self.clone(),
            parent: number,
            name: OsStr::from_bytes(name).into(),
        };
        let destinations = &mut self.cache.session.forwarded.lock().unwrap().destinations;
        if attribute == DESTINATION {
            destinations.insert(thread, here(value));
            return then(Ok(Answer::Done));
        }
        let Some(new) = destinations.remove(&thread) else { return then(Err(libc::EINVAL)) };
        let (to, new_anchor) = new.place();
        let finish = move |old: Option<Name>, outcome| {
            new.naming.cache.runtime.clone().spawn(async move {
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
                let fence = self.cache.session.fence.clone();
                self.cache.call_anchored((number, Reach::Anyhow), link, move |asked, outcome| {
                    fence.doubt_before(asked.stamp);
                    finish(None, outcome)
                });
            }
            Some((flags @ (0 | libc::RENAME_NOREPLACE | libc::RENAME_EXCHANGE), name)) => {
                let old = here(name);
                let (from, old_anchor) = old.place();
                self.cache.state().has_strays = true;
                let rename = Request::Rename { from, to, flags };
                let request = Request::Anchored(vec![old_anchor, new_anchor], rename.into());
                self.cache.change_names(request, |_, _, outcome| finish(Some(old), outcome));
            }
            _ => finish(None, Err(libc::EINVAL)),
        }
    }
}
