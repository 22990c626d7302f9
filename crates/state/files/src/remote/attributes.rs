//! A file's mode, group, size, times and extended attributes.

use std::ffi::OsStr;
use std::sync::Arc;

use bytes::Bytes;
use causeway_watch::mounted::{
    GROUP, HAS_RENAMED, MAPPED_TO, MAY_GIVE, OWN_LOCKS, Order, PATH, PATH_OF, SYNC, TIMES,
};
use fuser::{INodeNo, SetAttr, TimeOrNow};

use super::describing::stat_in;
use super::filesystem::kernel_shares_mappings;
use super::following::Reach;
use super::forwarded::name_at_home;
use super::holds::Confirmation;
use super::numbers::NUMBERS_ATTRIBUTE;
use super::replies::group_attribute;
use super::volume::Volume;
use super::waits::{self, WAITS_ATTRIBUTE};
use crate::protocol::{Answer, Group, Handle, Outcome, Request, Target, Time};
use crate::sight::Query;

impl Volume {
    pub fn alter(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        handle: Option<Handle>,
        changes: SetAttr,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let only_resizes = changes.mode.is_none() && changes.atime.or(changes.mtime).is_none();
        if let Some((handle, size)) = handle.zip(changes.size).filter(|_| only_resizes)
            && let Some(stat) = self.writes.resize_at_once(number, handle, size)
        {
            return then(Ok(Answer::Stat(stat)));
        }
        let times = [changes.atime, changes.mtime].map(|time| match time? {
            TimeOrNow::SpecificTime(time) => Some(Time::At(time.into())),
            TimeOrNow::Now => Some(Time::Now),
        });
        let mode = changes.mode.map(|mode| mode.bits().into());
        let request = move |target| {
            let target = handle.map_or(target, Target::Open);
            Request::Alter { target, mode, group: None, size: changes.size, times }
        };
        let cuts_by_name = changes.size.is_some() && handle.is_none();
        let is_meant = !cuts_by_name
            || self.cache.state().holds.take_confirmation(thread, number) == Confirmation::Final;
        self.cache.change(
            (number, if is_meant { Reach::Anyhow } else { Reach::ByPath }),
            request,
            then,
        );
    }

    /// With no name, it lists the names. The caller has `room` for this many bytes.
    pub fn get_attribute(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        name: Option<&OsStr>,
        room: u32,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        if let Some((order, name)) = name.and_then(Order::decode) {
            return self.unlocked.obey(thread, (order, number, name), then);
        }
        let text = name.and_then(OsStr::to_str).unwrap_or_default();
        if let Some(Ok(first)) = text.strip_prefix(NUMBERS_ATTRIBUTE).map(str::parse) {
            return self.numbers.list_numbers(first, room, then);
        }
        if let Some(Ok(end)) = text.strip_prefix(MAPPED_TO).map(str::parse) {
            let error = if kernel_shares_mappings() { libc::ENODATA } else { libc::ENODEV };
            return self.mappings.expect_mapping(number, end, move || then(Err(error)));
        }
        if let Some(Ok(group)) = text.strip_prefix(MAY_GIVE).map(str::parse) {
            return self.cache.session.call(Request::Outside(Query::MayGive(group)), then);
        }
        if text == SYNC {
            let then = |synced: Outcome| then(synced.map(|_| Answer::Bytes(Bytes::new())));
            return self
                .cache
                .after_stores(move |cache| cache.session.call(Request::SyncAll, then));
        }
        if text == WAITS_ATTRIBUTE {
            let waits =
                waits::describe_waits(&self.cache.session.fence, thread).ok_or(libc::ENODATA);
            return then(waits.map(|text| Answer::Bytes(text.into())));
        }
        if text.as_bytes() == OWN_LOCKS.to_bytes() {
            return self.locks.describe_own_locks(thread, number, then);
        }
        if text == HAS_RENAMED {
            let has_renamed =
                self.cache.session.forwarded.lock().unwrap().have_renamed.remove(&thread);
            return then(has_renamed.then(|| Answer::Bytes(Bytes::new())).ok_or(libc::ENODATA));
        }
        if text == PATH {
            let has_strays = self.cache.state().has_strays;
            return if has_strays {
                self.cache.call_about(number, Request::Locate, then)
            } else {
                then(Err(libc::ENODATA))
            };
        }
        if let Some(Ok(file)) = text.strip_prefix(PATH_OF).map(str::parse) {
            return self.cache.find_path(thread, INodeNo(file), then);
        }
        if text == TIMES {
            return self.lookups.describe_to(thread, number, |_| then(Err(libc::ENODATA)));
        }
        if text == GROUP {
            return self.cache.describe(self.cache.horizon(thread), number, |outcome| {
                then(stat_in(outcome).map(|stat| group_attribute(&stat)))
            });
        }
        // The kernel itself asks before it cuts or writes a file. No program has capabilities on this mount.
        if text == "security.capability" {
            return then(Err(libc::ENODATA));
        }
        if name.is_none() || text.starts_with("user.") {
            self.cache.tell_asked(thread, number);
        }
        let Some(name) = name else { return self.list_attributes(thread, number, then) };
        let name = name_at_home(name);
        let request = move |target| Request::GetAttribute { target, name: Some(name.clone()) };
        self.cache.call_about(number, request, then);
    }

    /// netCDF lists them whenever it opens a file. A change to them alters the file's times.
    fn list_attributes(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.cache.state();
        let inode = state.inodes.get(number);
        let settled =
            inode.current(self.cache.horizon(thread)).filter(|known| known.blob.is_some());
        let changed = settled.map(|known| known.stat.changed);
        let kept = inode.attribute_names.clone().filter(|names| Some(names.0) == changed);
        let volume = self.clone();
        drop(state);
        if let Some((_, names)) = kept {
            return then(Ok(Answer::Bytes(names)));
        }
        self.cache.call_about(
            number,
            |target| Request::GetAttribute { target, name: None },
            move |outcome| {
                if let Ok(Answer::Bytes(names)) = &outcome {
                    let names = changed.map(|changed| (changed, names.clone()));
                    volume.cache.state().inodes.get(number).attribute_names = names;
                }
                then(outcome)
            },
        );
    }

    /// With no value, it removes the attribute.
    pub fn set_attribute(
        self: &Arc<Self>,
        number: INodeNo,
        (name, value): (&OsStr, Option<&[u8]>),
        flags: u32,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        if let Some(value) = value.filter(|_| name == GROUP) {
            let group =
                Some(value.try_into().map(u32::from_ne_bytes).map_or(Group::Own, Group::Other));
            let request = move |target| Request::Alter {
                target,
                mode: None,
                group,
                size: None,
                times: [None; 2],
            };
            return self.cache.change((number, Reach::Anyhow), request, then);
        }
        let (name, value) = (name_at_home(name), value.map(Bytes::copy_from_slice));
        let request = move |target| Request::SetAttribute {
            target,
            name: name.clone(),
            value: value.clone(),
            flags,
        };
        self.cache.change((number, Reach::Anyhow), request, then);
    }
}
