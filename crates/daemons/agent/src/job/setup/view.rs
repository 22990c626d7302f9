//! Asks the job's mount what ranks on this node find outside the job's directories.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use causeway_files::CodeFile;
use causeway_program_store::{Shown, is_library};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};

use super::{Setting, Setup};
use crate::job::mount::Writable;
use crate::node::Node;

/// A longer file would push itself out of the mount's cache.
const WARMED_BYTES_MAX: u64 = 96 << 20;

pub struct View {
    socket: PathBuf,
    roots: Vec<PathBuf>,
    /// The node's own directories that stay in sight.
    own: Vec<PathBuf>,
    warmed: RefCell<HashMap<OsString, Shared<LocalBoxFuture<'static, ()>>>>,
    /// The programs that [`Setting::open_program`] has opened.
    opened: RefCell<HashSet<usize>>,
}

impl View {
    pub fn new(
        node: &Node,
        directory: &Path,
        roots: &[PathBuf],
        (writable, stand_ins): Writable,
    ) -> Self {
        let local = [node.state.directory(), &node.library_directory];
        let own = writable.iter().map(|&path| path.canonicalize().unwrap_or_else(|_| path.into()));
        let own = own.chain(stand_ins.iter().map(|(root, _)| root.clone()));
        let own = own.chain(local.map(PathBuf::from)).collect();
        Self {
            socket: directory.join(causeway_files::VIEW_SOCKET),
            roots: roots.into(),
            own,
            warmed: RefCell::default(),
            opened: RefCell::default(),
        }
    }

    /// Whether a rank finds this file under the name that it has at home.
    pub fn shows(&self, code_file: &CodeFile) -> bool {
        let is_served = self.roots.iter().any(|root| code_file.path().starts_with(root));
        self.covers(code_file.real_path()) && (is_served || self.covers(code_file.path()))
    }

    /// Reads a served file into the mount's cache, once. Each page fault would otherwise wait for home.
    fn warm(&self, mounted_by: u32, path: OsString) -> Shared<LocalBoxFuture<'static, ()>> {
        let inside = through_mount(mounted_by, &path);
        let read = move || {
            let file = File::open(inside)?;
            let fits = file.metadata()?.len() <= WARMED_BYTES_MAX;
            let mut reader = BufReader::with_capacity(
                1 << 20,
                file.take(if fits { WARMED_BYTES_MAX } else { 0 }),
            );
            io::copy(&mut reader, &mut io::sink())
        };
        let start = || tokio::task::spawn_blocking(read).map(drop).boxed_local().shared();
        self.warmed.borrow_mut().entry(path).or_insert_with(start).clone()
    }

    pub fn covers(&self, path: &Path) -> bool {
        causeway_files::lies_in_view(path, &self.roots, &self.own)
    }
}

fn through_mount(mounted_by: u32, path: &OsStr) -> OsString {
    [format!("/proc/{mounted_by}/root").as_ref(), path].join(OsStr::new(""))
}

impl Setting {
    /// Opens a served program in the background. Each new copy opens it for its `/proc/self/exe` while the job stands
    /// still, and only a node's first open of a file waits for home.
    pub fn open_program(&self, index: usize) {
        let Setting { view: Some(view), mounted_by: Some(mounted_by), .. } = self else { return };
        let paths = self.context.programs.get(index).into_iter().flat_map(|it| &it.served);
        let is_new = view.opened.borrow_mut().insert(index);
        for path in paths.filter(|path| is_new && !is_library(path.as_ref())) {
            let inside = through_mount(*mounted_by, path);
            tokio::task::spawn_blocking(|| drop(File::open(inside)));
        }
    }

    /// Reads all of a program's served files at once. The loader would ask home for them one by one.
    pub async fn warm_program(&self, index: usize) {
        let Setting { view: Some(view), mounted_by: Some(mounted_by), .. } = self else { return };
        let paths =
            self.context.programs.get(index).into_iter().flat_map(|program| &program.served);
        join_all(
            paths
                .filter(|_| !view.roots.is_empty())
                .map(|path| view.warm(*mounted_by, path.clone())),
        )
        .await;
    }
}

impl Setup {
    /// Has the view fetch the code among these paths, and says what it shows at each one that it covers.
    /// Those in the job's directories must be files that an arriving rank has mapped.
    pub async fn look_in_view(&self, paths: Vec<OsString>) -> io::Result<HashMap<OsString, Shown>> {
        let Some(Setting { view: Some(view), mounted_by: Some(mounted_by), .. }) =
            self.setting.get()
        else {
            return Ok(HashMap::new());
        };
        let is_served =
            |path: &OsString| view.roots.iter().any(|root| Path::new(path).starts_with(root));
        // Data stays in place, since it may change. Nothing at home keeps a program from changing that runs elsewhere.
        let programs = self.setting.get().into_iter().flat_map(|setting| &setting.context.programs);
        let is_code = |path: &OsString| {
            is_library(path.as_ref())
                || programs.clone().any(|program| program.served.contains(path))
        };
        let (mut paths, in_place): (Vec<_>, Vec<_>) =
            paths.into_iter().partition(|path| !is_served(path) || is_code(path));
        paths.retain(|path| is_served(path) || view.covers(path.as_ref()));
        let warming = join_all(in_place.into_iter().map(|path| view.warm(*mounted_by, path)));
        let (mut reader, mut writer) =
            causeway_mesh::messages(causeway_files::listener::connect(&view.socket, &view.socket)?);
        writer.send(&paths).await?;
        let (shown, _): (io::Result<Vec<Shown>>, _) = tokio::join!(reader.expect(), warming);
        Ok(paths.into_iter().zip(shown?).collect())
    }
}
