//! Says what a call is about to do with each of its names. That depends on what it would find.

use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_access::Access;
use causeway_watch::{CallKind, Intent, Naming, ProcessStatus};

use super::recording::renamed;
use crate::left_behind::Need;

#[derive(Clone, PartialEq)]
pub struct Use {
    pub name: PathBuf,
    pub access: Access,
    /// What it needs of a file that was staged there. Nothing, for a name that a rename only takes along.
    pub need: Option<Need>,
}

/// `other` is the second name of a call that has two. A call that is sure to fail only looks.
pub fn of(call: &Naming, name: &Path, other: Option<&Path>) -> Vec<Use> {
    let kind = |path: &Path| path.symlink_metadata().ok().map(|status| status.file_type());
    let one = |name: &Path, access, need| Use { name: name.into(), access, need: Some(need) };
    let making = |name: &Path| match kind(name) {
        None if name.parent().is_some_and(Path::is_dir) => Access::Write,
        _ => Access::Look,
    };
    let Some(found) = kind(name) else {
        // The file may be one that has never had a name.
        if let Some(new) =
            other.filter(|_| matches!(call.intent, Intent::LinkAs(_)) && call.path.exists())
        {
            return vec![one(new, making(new), Need::Vacancy)];
        }
        let (access, need) = match call.intent {
            Intent::Make if call.is_for_directory && making(name) == Access::Write => {
                (Access::MakeDirectory { permissions: permissions(call.thread) }, Need::Vacancy)
            }
            Intent::Make => (making(name), Need::Vacancy),
            Intent::MakeOrChange => (making(name), Need::Content),
            Intent::Overwrite => (making(name), Need::Way),
            _ => (Access::Look, Need::Content),
        };
        return vec![one(name, access, need)];
    };
    // What one end of a pipe or a socket is given, only its own node gets.
    let is_channel = found.is_fifo() || found.is_socket();
    let whole = if found.is_dir() { Need::Listing } else { Need::Content };
    let (access, need) = match (&call.intent, other) {
        (Intent::List, _) => (Access::List, Need::Listing),
        (Intent::Make, _) => (Access::Look, Need::Vacancy),
        _ if call.kind.opens() && found.is_dir() => (Access::Look, Need::Content),
        _ if call.kind.opens() && is_channel => (Access::Write, Need::Content),
        _ if call.kind == CallKind::Open => (Access::Read, Need::Content),
        (Intent::Look, _) => (Access::Look, Need::Content),
        (Intent::Lock { is_exclusive: false }, _) => (Access::Read, Need::Content),
        (Intent::Overwrite, _) => (Access::Write, Need::Way),
        (Intent::Remove, _) if found.is_dir() != call.is_for_directory => {
            (Access::Look, Need::Content)
        }
        (Intent::Remove, _) => (Access::Write, whole),
        (Intent::LinkAs(_), Some(new)) => {
            let new = one(new, making(new), Need::Vacancy);
            return vec![one(name, new.access, Need::Content), new];
        }
        (Intent::RenameToFree(_), Some(new)) if kind(new).is_some() => {
            return vec![
                one(name, Access::Look, Need::Content),
                one(new, Access::Look, Need::Vacancy),
            ];
        }
        (intent, Some(new)) => {
            let need = match intent {
                Intent::RenameToFree(_) => Need::Vacancy,
                _ if kind(new).is_some_and(|it| it.is_dir()) => Need::Listing,
                Intent::ExchangeWith(_) => Need::Content,
                _ => Need::Way,
            };
            let mut uses = vec![one(name, Access::Write, whole), one(new, Access::Write, need)];
            uses.extend(taken_along(name, new));
            if matches!(intent, Intent::ExchangeWith(_)) {
                uses.extend(taken_along(new, name));
            }
            return uses;
        }
        _ => (Access::Write, Need::Content),
    };
    vec![one(name, access, need)]
}

/// Nothing, unless the file has several names.
pub fn linked_inode(path: &Path) -> Option<(u64, u64)> {
    let status = path.symlink_metadata().ok().filter(|it| it.is_file() && it.nlink() > 1)?;
    Some((status.dev(), status.ino()))
}

/// To write a file is to write it under each of its names, of which these `linked` ones have left the first node.
pub fn of_other_names(first: &Use, linked: &[PathBuf]) -> Vec<Use> {
    let inode =
        (first.access == Access::Write && !linked.is_empty()).then(|| linked_inode(&first.name));
    let Some(inode) = inode.flatten() else { return Vec::new() };
    let others = linked.iter().filter(|it| **it != first.name && linked_inode(it) == Some(inode));
    others.map(|name| Use { name: name.clone(), access: Access::Write, need: None }).collect()
}

/// How many names of a file its writer can claim.
pub fn known_links(name: &Path, linked: &[PathBuf]) -> u64 {
    let Some(inode) = linked_inode(name) else { return 1 };
    1 + linked.iter().filter(|it| *it != name && linked_inode(it) == Some(inode)).count() as u64
}

fn taken_along(old: &Path, new: &Path) -> impl Iterator<Item = Use> + use<> {
    renamed(old, new).into_iter().skip(1).flat_map(|(old, new)| {
        let need = old.symlink_metadata().is_ok_and(|it| it.is_dir()).then_some(Need::Listing);
        [(old, need), (new, None)].map(|(name, need)| Use { name, access: Access::Write, need })
    })
}

/// The permissions that a thread's `mkdir` will give.
pub fn permissions(thread: u32) -> u32 {
    let umask = || u32::from_str_radix(ProcessStatus::read(thread).ok()?.field("Umask")?, 8).ok();
    Naming::mode_asked_by(thread).zip(umask()).map_or(0o700, |(mode, umask)| mode & !umask & 0o777)
}
