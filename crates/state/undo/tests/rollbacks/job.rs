//! A job whose writers are shell scripts.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use causeway_undo::{Caller, Journal, Recorder, Refusal, STORE_PREFIX, UndoScope};
use causeway_watch::{Call, Observer, Watched, Watcher};
use causeway_wire::{MemberId, SnapshotId, Timeline};

pub struct Job {
    directory: tempfile::TempDir,
    pub scope: UndoScope,
    pub journal: Journal,
    pub timeline: Timeline,
}

/// One writer of the job, and what its recorder has refused.
#[derive(Clone)]
pub struct Writer(Arc<Mutex<(Option<Recorder>, Vec<Refusal>)>>, MemberId);

impl Observer for Writer {
    fn before(&mut self, thread: u32, call: &Call) {
        let (recorder, refusals) = &mut *self.0.lock().unwrap();
        refusals
            .extend(recorder.iter().flat_map(|it| it.before(Caller::Thread(thread), call).err()));
        if let Call::Create(to) | Call::Rename { to, .. } = call {
            recorder.iter().for_each(|it| it.note_maker(to, self.1));
        }
    }

    fn return_directory(
        &mut self,
        name: &Path,
        make: &dyn Fn(&Path) -> std::io::Result<()>,
    ) -> bool {
        self.0.lock().unwrap().0.iter().any(|it| it.return_directory(name, make))
    }

    fn enter(&mut self, thread: u32) {
        self.0.lock().unwrap().0.iter().for_each(|it| it.after(Caller::Thread(thread)));
    }
}

impl Writer {
    pub fn end(self) -> Vec<Refusal> {
        std::mem::take(&mut *self.0.lock().unwrap()).1
    }
}

/// Each name's mode, and its bytes or link.
pub type Tree = BTreeMap<PathBuf, (u32, blake3::Hash)>;

impl Job {
    pub fn new(setup: &str) -> Self {
        Self::in_directory(tempfile::tempdir().unwrap(), setup)
    }

    /// For a test that would spend most of its time in syncs.
    pub fn in_memory(setup: &str) -> Self {
        Self::in_directory(tempfile::tempdir_in("/dev/shm").unwrap(), setup)
    }

    fn in_directory(directory: tempfile::TempDir, setup: &str) -> Self {
        let mut scope =
            UndoScope::new(format!("{STORE_PREFIX}test"), vec![directory.path().into()]);
        scope.exempt = vec!["/tmp".into(), "/dev".into()];
        let job = Self { journal: Journal::new(&scope), directory, scope, timeline: Timeline(0) };
        job.outside(setup);
        job.mark(1);
        job
    }

    pub fn shell(&self, script: &str) -> Command {
        let mut shell = Command::new("bash");
        shell.args(["-c", script]).current_dir(&self.directory).stderr(Stdio::null());
        shell
    }

    pub fn outside(&self, script: &str) {
        assert!(self.shell(script).status().unwrap().success(), "{script}");
    }

    /// Runs a script as one writer of the job, and returns what its recorder refused.
    pub fn run(&self, script: &str) -> Vec<Refusal> {
        self.run_unended(script).end()
    }

    pub fn run_unended(&self, script: &str) -> Writer {
        static NEW_RANK: AtomicU32 = AtomicU32::new(1000);
        self.run_as(NEW_RANK.fetch_add(1, Ordering::Relaxed), script)
    }

    #[allow(unsafe_code)]
    pub fn run_as(&self, rank: u32, script: &str) -> Writer {
        let (name, recorder) = (rand::random(), Recorder::new(self.scope.clone(), self.timeline));
        let writer = Writer(Arc::new(Mutex::new((Some(recorder), Vec::new()))), MemberId(rank));
        let (watcher, observer) =
            (Watcher::bind(name).unwrap().hiding(self.scope.stores()), writer.clone());
        std::thread::spawn(move || watcher.serve(Watched::Lookups, observer));
        let mut shell = self.shell(script);
        // SAFETY: the C library keeps its heap usable after a fork, and nothing else here takes a lock.
        unsafe {
            shell.pre_exec(move || {
                let mut is_watched = false;
                // The other scripts of this process may not have come so far.
                let verdict = causeway_watch::submit(name, || is_watched = true);
                if is_watched { Ok(()) } else { verdict }
            })
        };
        shell.status().unwrap();
        writer
    }

    pub fn mark(&self, snapshot: u32) {
        self.journal.mark(self.timeline, SnapshotId(snapshot)).unwrap();
    }

    pub fn roll_back(&mut self, snapshot: u32) -> Result<(), String> {
        self.timeline.0 += 1;
        let undone = self.journal.roll_back(self.timeline, SnapshotId(snapshot));
        undone.map(drop).map_err(|error| error.to_string())
    }

    pub fn at(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn tree(&self) -> Tree {
        fn add(directory: &Path, tree: &mut Tree) {
            for entry in directory.read_dir().unwrap().map(Result::unwrap) {
                let (path, found) = (entry.path(), entry.metadata().unwrap());
                let bytes = if entry.file_name().to_string_lossy().starts_with(STORE_PREFIX) {
                    continue;
                } else if found.is_dir() {
                    add(&path, tree);
                    Vec::new()
                } else if found.is_symlink() {
                    path.read_link().unwrap().into_os_string().into_encoded_bytes()
                } else {
                    fs::read(&path).unwrap()
                };
                tree.insert(path, (found.mode(), blake3::hash(&bytes)));
            }
        }
        let mut tree = Tree::new();
        add(self.directory.path(), &mut tree);
        tree
    }
}

pub const SETUP: &str =
    "echo one > a; seq 400000 > b; mkdir -p d/e; echo two > d/a; seq 9 > d/e/a; ln -s b l; ln a c";
