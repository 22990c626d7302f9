//! Keeps the files that a rollback takes out of a node's own temporary directories, until the job has written them again.
//!
//! No keeper sees another process write, so nothing can say that such a file holds only the job's bytes.
//! See `journal/bugs/a-restored-rank-overwrites-an-edit-of-its-temporary-file.md`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Journal;
use crate::layout::TemporaryLayout;

/// In a store. Each directory in it holds a file's `CONTENT`, and a link to its `PATH`.
pub(crate) const UNDONE: &str = "undone";
const CONTENT: &str = "content";
const PATH: &str = "path";

/// What a comparison that gets no further reads.
const BLOCK_BYTES: usize = 16 << 10;

/// A file that was set aside.
pub(crate) struct Undone {
    path: PathBuf,
    folder: PathBuf,
    /// So much of its start has been seen at `path` again.
    rewritten_bytes: u64,
}

impl Undone {
    fn content(&self) -> PathBuf {
        self.folder.join(CONTENT)
    }

    /// Removes it if the file at `successor` has the rest of its bytes, and says whether it has gone.
    fn drop_if_rewritten(&mut self, successor: &Path) -> bool {
        if successor.symlink_metadata().is_ok_and(|it| it.is_file())
            && self.compare(successor).unwrap_or(false)
        {
            let _ = fs::remove_dir_all(&self.folder);
        }
        !self.content().exists()
    }

    fn compare(&mut self, successor: &Path) -> io::Result<bool> {
        let (old, new) = (File::open(self.content())?, File::open(successor)?);
        let (mut wanted, mut found) = (vec![0; BLOCK_BYTES], vec![0; BLOCK_BYTES]);
        loop {
            let length = old.read_at(&mut wanted, self.rewritten_bytes)?;
            new.read_exact_at(&mut found[..length], self.rewritten_bytes)?;
            if length == 0 || wanted[..length] != found[..length] {
                return Ok(length == 0);
            }
            self.rewritten_bytes += length as u64;
        }
    }
}

/// The files that stay in a store, each with its path and its place.
#[derive(Default, Serialize, Deserialize)]
pub struct SetAside(Vec<String>);

impl SetAside {
    pub fn add(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// What the user must be told, if there are any.
    pub fn notice(&self, node: &str) -> Option<String> {
        let (count, example) = (self.0.len(), self.0.first()?);
        Some(format!(
            "{count} temporary file(s) on {node} held bytes that the job has not written again, \
             and were set aside, such as {example}"
        ))
    }
}

/// The files that are set aside in all of a node's stores.
pub struct UndoneFiles<'a> {
    pub(crate) layout: &'a TemporaryLayout,
}

impl UndoneFiles<'_> {
    /// For a name that is about to be removed or replaced. The file's bytes stay in the store.
    pub(crate) fn set_aside(&self, path: &Path) -> io::Result<Option<Undone>> {
        let file = self.layout.reach(path);
        let status = file.symlink_metadata().ok().filter(|it| it.is_file() && it.len() > 0);
        let Some(status) = status else { return Ok(None) };
        let parent = self.layout.make_store(path)?.join(UNDONE);
        fs::create_dir_all(&parent)?;
        let folder = tempfile::Builder::new().prefix("").tempdir_in(parent)?;
        let content = folder.path().join(CONTENT);
        symlink(path, folder.path().join(PATH))?;
        // A file that stays under another name must not gain a link. The store may also lie on another disk.
        if status.nlink() > 1 || fs::hard_link(&file, &content).is_err() {
            fs::copy(&file, &content)?;
        }
        Ok(Some(Undone { path: path.into(), folder: folder.keep(), rewritten_bytes: 0 }))
    }

    fn undone(&self) -> impl Iterator<Item = Undone> {
        let folders =
            self.layout.stores().flat_map(|store| store.join(UNDONE).read_dir()).flatten();
        folders.flatten().map(|entry| entry.path()).filter_map(|folder| {
            Some(Undone { path: folder.join(PATH).read_link().ok()?, folder, rewritten_bytes: 0 })
        })
    }

    /// Comes before a rollback sets more aside. None may be destroyed, so the node refuses once they have half of the room.
    pub(crate) fn check_room_for_undone(
        &self,
        free_bytes: impl Fn(&Path) -> io::Result<u64>,
    ) -> io::Result<()> {
        for parent in self.layout.stores().map(|store| store.join(UNDONE)) {
            let folders = parent.read_dir().into_iter().flatten().flatten();
            let files = folders.flat_map(|folder| folder.path().join(CONTENT).metadata());
            let bytes: u64 = files.map(|status| status.blocks() * 512).sum();
            if bytes > 0 && bytes > free_bytes(&parent)? {
                return Err(io::Error::other(format!(
                    "earlier rollbacks have set aside {} MB of temporary files in {}, which is more than \
                     is free there; move them away, or remove them if no other process wrote to them",
                    bytes.div_ceil(1_000_000),
                    parent.display()
                )));
            }
        }
        Ok(())
    }

    /// For when the node's ranks have ended. Gives the files that the job has not written again.
    pub fn settle_undone(&self) -> SetAside {
        self.settle(self.undone().collect())
    }

    pub(crate) fn settle(&self, mut all: Vec<Undone>) -> SetAside {
        all.retain_mut(|file| !file.drop_if_rewritten(&self.layout.reach(&file.path)));
        SetAside(
            all.iter().map(|file| format!("{:?} at {:?}", file.path, file.content())).collect(),
        )
    }
}

pub(crate) fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    // A tmpfs without a limit shows no blocks at all.
    Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) })
}

/// A keeper's list of the files that were set aside, by their paths.
#[derive(Default)]
pub(crate) struct AwaitedFiles(HashMap<PathBuf, Vec<Undone>>);

impl AwaitedFiles {
    pub fn load(journal: &Journal) -> Self {
        let mut this = Self::default();
        journal
            .undone_files()
            .undone()
            .for_each(|file| this.0.entry(file.path.clone()).or_default().push(file));
        this
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A replay passes through the state that was set aside, and its next change may end that.
    pub fn before_change(&mut self, path: &Path) {
        let Some(files) = self.0.get_mut(path) else { return };
        files.retain_mut(|file| !file.drop_if_rewritten(path));
        if files.is_empty() {
            self.0.remove(path);
        }
    }

    pub fn compare_all(&mut self) {
        Vec::from_iter(self.0.keys().cloned()).iter().for_each(|path| self.before_change(path));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Directories;

    fn journal() -> (tempfile::TempDir, PathBuf, Journal) {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        let named = vec![root.clone().into()];
        (
            folder,
            root,
            Journal::new(Directories { named, store: "store".into(), ..Default::default() }),
        )
    }

    #[test]
    fn a_file_that_keeps_another_name_gains_no_link() {
        let (_folder, root, journal) = journal();
        fs::write(root.join("old"), "bytes").unwrap();
        fs::hard_link(root.join("old"), root.join("new")).unwrap();
        journal.undone_files().set_aside(&root.join("new")).unwrap();
        fs::remove_file(root.join("new")).unwrap();
        assert_eq!(root.join("old").metadata().unwrap().nlink(), 1);
    }

    #[test]
    fn a_node_refuses_a_rollback_once_its_undone_files_exceed_its_free_room_and_keeps_them_all() {
        let (_folder, root, journal) = journal();
        let (path, mut noise) = (root.join("segment"), vec![0; 1 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let check = || journal.undone_files().check_room_for_undone(|_| Ok(2_500_000));
        for _ in 0..3 {
            check().unwrap();
            fs::write(&path, &noise).unwrap();
            File::open(&path).unwrap().sync_all().unwrap();
            journal.undone_files().set_aside(&path).unwrap();
            fs::remove_file(&path).unwrap();
        }
        assert!(check().unwrap_err().to_string().contains("set aside 4 MB"));
        assert_eq!(journal.undone_files().settle_undone().0.len(), 3);
    }
}
