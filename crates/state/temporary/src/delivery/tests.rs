use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::PathBuf;

use super::*;
use crate::counted::seal;
use crate::originals::Provenance;
use crate::report::likeness;
use crate::{Closing, Directories, Instances, Journal, Original, Topic};

/// One temporary directory, and a host's instance of it.
struct Pair {
    folder: tempfile::TempDir,
    root: PathBuf,
    instance: PathBuf,
    first: Journal,
    visited: Journal,
}

impl Pair {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap().join("scratch");
        fs::create_dir(&root).unwrap();
        // As with jobs, no two have one name: a process answers no more questions about a store that it has discarded.
        let store = format!(
            "{}{}",
            causeway_watch::STORE_PREFIX,
            folder.path().file_name().unwrap().display()
        );
        let directories =
            Directories { named: vec![root.clone().into()], store, ..Default::default() };
        let visited = Journal::new(directories.clone()).beside(Instances::new(&directories, 0, 0));
        let instance = visited.layout.reach(&root);
        fs::create_dir_all(&instance).unwrap();
        Self { folder, root, instance, first: Journal::new(directories), visited }
    }

    fn receive(&self, pieces: Vec<Piece>) -> Result<Receipts, Refusal> {
        let sender =
            Sender { host: 0, timeline: 0, is_small: false, began: None, scratch: Vec::new() };
        self.first.delivery().receive(&sender, pieces)
    }

    fn deliver(
        &self,
        exchange: impl FnMut(Vec<Piece>) -> Result<Receipts, Refusal>,
    ) -> BTreeMap<PathBuf, Refusal> {
        self.visited
            .delivery()
            .deliver(&self.visited.delivery().leftovers(|_| false).unwrap(), exchange)
            .0
    }

    /// Gives the bytes of `result`, which has several pieces and a second name.
    fn write_result(&self) -> Vec<u8> {
        let bytes = Vec::from_iter((0..2_500_000u32).map(|at| (at % 251) as u8));
        fs::write(self.instance.join("result"), &bytes).unwrap();
        fs::hard_link(self.instance.join("result"), self.instance.join("second")).unwrap();
        bytes
    }
}

#[test]
fn each_batch_may_come_twice() {
    let pair = Pair::new();
    let bytes = pair.write_result();
    let refused = pair.deliver(|pieces| pair.receive(pieces.clone()).and(pair.receive(pieces)));
    assert_eq!(refused, BTreeMap::new());
    assert!(fs::read(pair.root.join("second")).unwrap() == bytes);
    assert_eq!(pair.root.join("result").metadata().unwrap().nlink(), 2);
}

#[test]
fn wherever_a_delivery_breaks_off_each_file_is_whole_at_home_or_is_named_and_kept() {
    for answered in 0.. {
        let (pair, mut batches) = (Pair::new(), 0..answered);
        let bytes = pair.write_result();
        let refused = pair
            .deliver(|it| batches.next().ok_or(Refusal::Homeless).and_then(|_| pair.receive(it)));
        let delivered = Vec::from_iter(refused.is_empty().then_some(0));
        pair.first.discard(&Closing {
            kept_since: None,
            timeline: 0,
            delivered,
            elsewhere: Vec::new(),
        });
        for name in ["result", "second"] {
            let is_kept = refused.contains_key(&pair.root.join(name));
            let place = if is_kept { &pair.instance } else { &pair.root };
            assert!(fs::read(place.join(name)).unwrap() == bytes, "{name} after {answered}");
            assert_ne!(pair.root.join(name).exists(), is_kept);
        }
        if refused.is_empty() {
            return assert_eq!(pair.root.read_dir().unwrap().count(), 2);
        }
    }
}

#[test]
fn a_sender_passes_no_link_replaces_no_strangers_file_and_sets_no_user_id() {
    let pair = Pair::new();
    symlink(pair.folder.path(), pair.root.join("link")).unwrap();
    fs::write(pair.root.join("taken"), "a script's").unwrap();
    fs::create_dir(pair.instance.join("link")).unwrap();
    for name in ["link/planted", "taken", "program"] {
        fs::write(pair.instance.join(name), "a cloud's").unwrap();
    }
    fs::set_permissions(pair.instance.join("program"), fs::Permissions::from_mode(0o6755)).unwrap();

    let refused = pair.deliver(|pieces| pair.receive(pieces));

    let taken = ["link", "link/planted", "taken"].map(|it| (pair.root.join(it), Refusal::Taken));
    assert_eq!(refused, BTreeMap::from(taken));
    assert!(!pair.folder.path().join("planted").exists());
    assert_eq!(fs::read(pair.root.join("taken")).unwrap(), b"a script's");
    assert_eq!(pair.root.join("program").metadata().unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn a_removal_takes_only_the_version_that_the_rank_has_removed_and_says_so() {
    let pair = Pair::new();
    let names = ["same", "linked", "edited", "unlike"];
    names.iter().for_each(|name| fs::write(pair.root.join(name), "staged").unwrap());
    fs::hard_link(pair.root.join("linked"), pair.root.join("second")).unwrap();
    let mut leftovers = Leftovers::new();
    for path in names.into_iter().chain(["second"]).map(|name| pair.root.join(name)) {
        let removes = likeness(&path).map(|it| it + u64::from(path.ends_with("unlike")));
        pair.first.reporter().report(&Topic {
            path: path.clone().into(),
            removes,
            ..Topic::default()
        });
        leftovers.insert(path, true);
    }
    fs::write(pair.root.join("new"), "a script's").unwrap();
    fs::rename(pair.root.join("new"), pair.root.join("edited")).unwrap();

    let (refused, _) = pair.visited.delivery().deliver(&leftovers, |pieces| pair.receive(pieces));

    let stayers = ["edited", "unlike"].map(|it| (pair.root.join(it), Refusal::Unremoved));
    assert_eq!(refused, BTreeMap::from(stayers));
    assert!(leftovers.keys().all(|path| path.exists() == refused.contains_key(path)));
}

#[test]
fn a_directory_that_a_delivery_removes_is_the_jobs_doing_and_one_that_stays_is_still_guarded() {
    let pair = Pair::new();
    let [removed, filled] = ["removed", "filled"].map(|name| pair.root.join(name));
    let originals = [&removed, &filled].map(|path| {
        fs::create_dir(path).unwrap();
        let topic = Topic { path: path.into(), ..Topic::default() };
        Original {
            path: path.into(),
            site: pair.first.reporter().report(&topic).site,
            seal: Some(seal(&path.metadata().unwrap())),
            provenance: Provenance::LeftIn(1),
        }
    });
    let changed = || pair.first.reporter().find_changed(&originals).map(PathBuf::from);
    fs::write(filled.join("note"), "a script's").unwrap();

    let leftovers = Leftovers::from([(removed.clone(), true), (filled.clone(), true)]);
    pair.visited.delivery().deliver(&leftovers, |pieces| pair.receive(pieces));

    assert!(!removed.exists());
    fs::remove_dir_all(&filled).unwrap();
    assert_eq!(changed(), Some(filled));
    fs::write(&removed, "a script's").unwrap();
    assert_eq!(changed(), Some(removed));
}
