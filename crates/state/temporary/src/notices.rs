//! What ranks that have left a temporary directory tell it before they write a name elsewhere.
//!
//! With these notices, the directory itself knows who may have a name. So nodes that share it need not ask every
//! node of the job, and a rank that never left need not wait through a cut for a name that nobody has.
//! A writer posts its notice and then reads the others', so of two at least one sees the other.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::Site;
use serde::{Deserialize, Serialize};

use crate::counted::PathHash;
use crate::origin::site_of;
use crate::testimony::way;
use crate::{Journal, Origin, Topic};

/// In a store. It holds a directory for each path and [`Scope`], with an empty file for each member.
const NOTICES: &str = "notices";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// Only a node that has this directory takes it.
    pub site: Site,
    pub member: u32,
    /// Whether names may appear below the path too, as when a directory is renamed to it.
    pub is_tree: bool,
    /// Earlier names of the member's, which have gone for good.
    pub withdrawn: Vec<OsString>,
    /// For a name with several copies: whether earlier changes to those no longer matter, and whether the member makes one.
    pub settles: bool,
    pub changes: bool,
}

impl Notice {
    pub(crate) fn of(member: u32, site: Site) -> Self {
        Self { site, member, is_tree: false, withdrawn: Vec::new(), settles: false, changes: false }
    }
}

/// What an asker's origin needs to know besides the [`Topic`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Intention {
    /// Whether the asker lacks a directory on the way to the name.
    pub lacks_way: bool,
    /// Present if it may be about to write the name.
    pub notice: Option<Notice>,
}

#[derive(Clone, Copy, Debug)]
enum Scope {
    Name,
    /// A name directly in the directory.
    Entries,
    Tree,
    /// A change to the member's copy, which no other need have.
    Change,
}

fn board(store: &Path, scope: Scope, path: &Path) -> PathBuf {
    store.join(NOTICES).join(format!("{:016x}-{scope:?}", PathHash::of(path).0))
}

impl Journal {
    pub(crate) fn post(&self, path: &Path, notice: &Notice) -> io::Result<()> {
        let Some(root) = self.root_of(path) else { return Ok(()) };
        if site_of(&self.reach(root)) != Some(notice.site) {
            return Ok(());
        }
        let (store, member) = (self.make_store(path)?, notice.member.to_string());
        for gone in &notice.withdrawn {
            for scope in [Scope::Name, Scope::Entries, Scope::Tree] {
                let board = board(&store, scope, gone.as_ref());
                let _ = fs::remove_file(board.join(&member)).and_then(|()| fs::remove_dir(board));
            }
        }
        if notice.settles {
            self.settle(path);
        }
        let change = notice.changes.then_some((Scope::Change, path));
        let parent = path.parent().map(|parent| (Scope::Entries, parent));
        let tree = notice.is_tree.then_some((Scope::Tree, path));
        for (scope, path) in
            [(Scope::Name, path)].into_iter().chain(parent).chain(tree).chain(change)
        {
            let board = board(&store, scope, path);
            loop {
                fs::create_dir_all(&board)?;
                match File::create(board.join(&member)) {
                    // Its last notice has just been withdrawn.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    posted => break posted.map(drop)?,
                }
            }
        }
        Ok(())
    }

    /// A mover takes a copy of each directory in which it has written, and whoever removes one must find that.
    /// A full disk must not keep it here.
    pub(crate) fn post_directories<'a>(
        &self,
        member: u32,
        origin: &Origin,
        written: impl Iterator<Item = &'a Path>,
    ) {
        let directories: BTreeSet<_> = written.flat_map(|path| path.ancestors().skip(1)).collect();
        for path in directories {
            let _ = self.post_absent(member, origin, path);
        }
    }

    /// Tells a shared disk that `member` has the name elsewhere. The record of the file that it has left says so too,
    /// but goes with that file, and a rollback brings back only the member's own copy.
    pub(crate) fn post_absent(&self, member: u32, origin: &Origin, path: &Path) -> io::Result<()> {
        origin.shared_site(path).map_or(Ok(()), |site| self.post(path, &Notice::of(member, site)))
    }

    /// The members that may have what the topic asks about on another node, or are about to make it here.
    pub(crate) fn writers(&self, topic: &Topic, lacks_way: bool) -> io::Result<BTreeSet<u32>> {
        let path = Path::new(&topic.path);
        let (Some(root), Some(store)) = (self.root_of(path), self.store_of(path)) else {
            return Ok(BTreeSet::new());
        };
        // NFS trusts what it knows of a directory until that is opened.
        let _ = [&store, &store.join(NOTICES)].map(File::open);
        let mut boards = vec![(Scope::Tree, path), (Scope::Name, path)];
        let mut names = vec![path.to_owned()];
        for step in way(root, path).into_iter().filter(|&step| step != path) {
            boards.push((Scope::Tree, step));
            if lacks_way {
                boards.push((Scope::Name, step));
                names.push(step.into());
            }
        }
        if topic.lists {
            boards.push((Scope::Entries, path));
            let entries = self.reach(path).read_dir().into_iter().flatten().flatten();
            names.extend(entries.map(|entry| path.join(entry.file_name())));
        }
        let mut writers = BTreeSet::from_iter(self.claimants(path));
        let author = |name: &PathBuf| self.author(name, &self.reach(name).symlink_metadata().ok()?);
        writers.extend(names.iter().filter_map(author).map(|record| record.member));
        for (scope, path) in boards {
            writers.extend(members_on(&board(&store, scope, path))?);
        }
        Ok(writers)
    }

    /// The members that have changed their copies elsewhere, since the name was last settled.
    pub(crate) fn changers(&self, path: &Path) -> Vec<u32> {
        let read = |store: PathBuf| members_on(&board(&store, Scope::Change, path)).ok();
        self.store_of(path).and_then(read).unwrap_or_default()
    }

    pub(crate) fn settle(&self, path: &Path) {
        let _ = self.store_of(path).map(|it| fs::remove_dir_all(board(&it, Scope::Change, path)));
    }
}

fn members_on(board: &Path) -> io::Result<Vec<u32>> {
    let notices = match board.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        notices => notices?.collect::<io::Result<_>>()?,
    };
    Ok(notices.iter().flat_map(|it| it.file_name().to_string_lossy().parse()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Directories;

    #[test]
    fn a_notice_covers_its_name_and_its_listing_and_a_trees_what_is_below() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        let named = vec![root.into()];
        let journal = Journal::new(Directories { named, store: "s".into(), ..Default::default() });
        let post = |member, name, is_tree, withdrawn: &[&str]| {
            let withdrawn = withdrawn.iter().map(|name| root.join(name).into()).collect();
            let notice =
                Notice { is_tree, withdrawn, ..Notice::of(member, site_of(root).unwrap()) };
            journal.post(&root.join(name), &notice).unwrap()
        };
        let writers = |name, lists, lacks_way| {
            let topic = Topic { path: root.join(name).into(), lists, ..Topic::default() };
            Vec::from_iter(journal.writers(&topic, lacks_way).unwrap())
        };
        post(1, "work", false, &[]);
        post(2, "work/file", false, &[]);
        post(3, "renamed", true, &[]);

        assert_eq!(writers("work/file", false, false), [2]);
        assert_eq!(writers("work/other", false, true), [1]);
        assert_eq!(writers("work", true, false), [1, 2]);
        assert_eq!(writers("renamed/deep/file", false, false), [3]);
        post(3, "next", false, &["renamed"]);
        assert!(writers("renamed/deep/file", false, false).is_empty());
    }
}
