//! Getting a node ready for a job's ranks: their environment, the MPI library, directories and programs.

mod surroundings;
mod view;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::Context as _;
use causeway_embedded_library::Installed;
use causeway_files::{CodeFile, CodeLocation, MountTable, Share};
use causeway_keeper::{Replaced, UndoScope, forget_undone};
use causeway_membership::Ending;
use causeway_temporary::Scratch;
use causeway_wire::{DomainId, HostId, Lane};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

pub use self::surroundings::Surroundings;
use self::surroundings::scratch_under_view;
use self::view::View;
use crate::console::{CONTEXT_SERVICE, Context, ProgramContext, REPLACED_SERVICE, TARGETS_SERVICE};
use crate::job::caches::NetworkRoots;
use crate::job::leases::Leases;
use crate::job::mount::Mount;
use crate::job::scope::Scope;
use crate::job::terminal::Terminal;
use crate::state::private_directory;

/// How a job's ranks start on this node.
pub struct Setting {
    pub context: Context,
    pub library: Installed,
    /// The job's directories that this node does not see, and so takes from home.
    pub served: Vec<PathBuf>,
    pub network_roots: NetworkRoots,
    /// The process in whose namespaces they are mounted.
    pub mounted_by: Option<u32>,
    /// Present if ranks here see the rest of home's paths through that process too.
    pub view: Option<View>,
    /// As ranks here resolve them.
    pub scratch: Vec<Scratch>,
    /// Whether the node has any of those at another path.
    pub has_stand_ins: bool,
    /// Where each program's files are on this node, by their position in the context.
    landed: tokio::sync::Mutex<BTreeMap<usize, Shipment>>,
    replaced: OnceCell<Replaced>,
    forgotten: OnceCell<()>,
}

impl Setting {
    /// With only those of the job's directories that this node reaches directly.
    pub fn direct_undo_scope(&self) -> UndoScope {
        let mut undo_scope = self.context.undo_scope.clone();
        undo_scope.retain_roots(|root| self.served.iter().all(|served| served != root));
        undo_scope
    }
}

/// The files of one program that are not at home's paths here.
#[derive(Clone, Default)]
pub struct Shipment {
    pub program: Option<PathBuf>,
    pub library_directories: Vec<PathBuf>,
    /// Home's path of each library, and the one here.
    libraries: Vec<(PathBuf, PathBuf)>,
}

impl Shipment {
    /// The list in `LD_PRELOAD`, for a rank that starts in `directory`.
    pub fn preloads(&self, list: &OsStr, directory: &Path) -> OsString {
        let names = list.as_bytes().split(|byte| b": ".contains(byte)).map(OsStr::from_bytes);
        let here = |name| {
            let shipped = self.libraries.iter().find(|(homes, _)| *homes == directory.join(name));
            shipped.map_or(name, |(_, here)| here.as_os_str())
        };
        names.map(here).collect::<Vec<_>>().join(OsStr::new(":"))
    }
}

/// Makes the [`Setting`] once, and what else the node needs of the console before a rank starts.
pub struct Setup {
    scope: Rc<Scope>,
    mount: Rc<Mount>,
    terminal: Rc<Terminal>,
    leases: Rc<Leases>,
    setting: OnceCell<Setting>,
}

impl Setup {
    pub fn new(
        scope: &Rc<Scope>,
        mount: &Rc<Mount>,
        terminal: &Rc<Terminal>,
        leases: &Rc<Leases>,
    ) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            mount: mount.clone(),
            terminal: terminal.clone(),
            leases: leases.clone(),
            setting: Default::default(),
        })
    }

    /// The setting, if it has been made.
    pub fn known_setting(&self) -> Option<&Setting> {
        self.setting.get()
    }

    pub fn serves(&self, path: &Path) -> bool {
        self.known_setting()
            .is_some_and(|setting| setting.served.iter().any(|root| path.starts_with(root)))
    }

    pub async fn setting(self: &Rc<Self>) -> anyhow::Result<&Setting> {
        let make = || self.scope.with_console(async |console| self.make_setting(console).await);
        tokio::select! {
            biased;
            setting = self.setting.get_or_try_init(make) => setting,
            _ = self.scope.replica_when(|job| job.ending() == Some(Ending::ConsoleLost)) => {
                anyhow::bail!("the job's `run` command has been given up")
            }
        }
    }

    async fn make_setting(self: &Rc<Self>, console: HostId) -> anyhow::Result<Setting> {
        let (mut reader, mut writer) =
            self.scope.node.mesh.connect(console, CONTEXT_SERVICE, Lane::Control).messages();
        writer.send(&()).await?;
        // A cleaner of /var/tmp may have removed it since the last job, and another user made it anew.
        let library = causeway_embedded_library::install(&private_directory(
            &self.scope.node.library_directory,
        )?)?;
        let silence = "the job's `run` command does not answer";
        let mut context: Context = reader.expect().await.context(silence)?;
        let in_home_domain = self.scope.node.follower.node().domain() == DomainId::HOME;
        if context.shares.iter().any(|share| share.needs_marker(in_home_domain)) {
            writer.send(&()).await?;
            context = reader.expect().await.context(silence)?;
        }
        // Files that two users made could be changed neither from a cloud nor by a rollback.
        let own_user = rustix::process::geteuid().as_raw();
        let here = context.shares.iter().filter(|share| share.is_here(in_home_domain));
        let here: Vec<_> = here.map(Share::path).collect();
        let is_direct = |share: &&Share| {
            own_user == context.user
                && here.contains(&share.path())
                && context.undo_scope.reaches_store_of(share.path(), &here)
        };
        let (shared, absent): (Vec<_>, Vec<_>) = context.shares.iter().partition(is_direct);
        let served: Vec<PathBuf> = absent.iter().map(|share| share.path().to_owned()).collect();
        let covered: Vec<_> =
            here.iter().copied().filter(|path| served.iter().any(|it| it == path)).collect();
        drop((reader, writer));
        // Home's nodes stay, and have file systems in common that the job need not name.
        let has_homes_disks =
            in_home_domain && (served.is_empty() || self.sees_link_targets(console).await?);
        let may_write_all = has_homes_disks || context.scratch.iter().any(|it| it.root == "/");
        let mut writable = Vec::from_iter(shared.iter().map(|share| share.path()));
        writable.extend(may_write_all.then_some(Path::new("/")));
        let sees_all = context.mount_table == MountTable::of_this_host()?;
        let is_own_world = writable.contains(&Path::new("/")) || sees_all && served.is_empty();
        let resolve = |it: &Scratch| match is_own_world {
            true => Scratch::named(it.given.as_ref()),
            false => it.under_view(),
        };
        let scratch = Vec::from_iter(context.scratch.iter().map(resolve));
        let places = match is_own_world {
            true => Vec::new(),
            false => scratch_under_view(&scratch, &served, &context.undo_scope.store)?,
        };
        let (in_place, stand_ins): (Vec<_>, Vec<_>) =
            places.into_iter().partition(|it| it.0 == it.1);
        writable.extend(in_place.iter().map(|(root, _)| root.as_path()));
        let view = (!is_own_world).then(|| {
            View::new(
                &self.scope.node,
                &self.mount.view_directory(),
                &served,
                (&writable, &stand_ins),
            )
        });
        let mut mounted_by = None;
        if view.is_some() || !served.is_empty() {
            // Whether the console still answers decides when to give up on unwritten files.
            self.terminal.open();
            let mounted = self
                .mount
                .ensure((&served, &covered), (&writable, &stand_ins), view.is_some())
                .await;
            mounted_by = Some(mounted.with_context(|| {
                match served.first() {
                    Some(first) if in_home_domain && own_user != context.user => format!(
                        "its agent runs as user {own_user} and `run` as user {}, so it must mount \
                         the job's directory {}, and cannot; start the job as the agent's user",
                        context.user,
                        first.display()
                    ),
                    Some(first) => format!(
                        "it does not see the job's directory {}, and cannot mount it from home",
                        first.display()
                    ),
                    None => {
                        "it cannot mount home's programs and libraries; `--scratch /` uses its own"
                            .into()
                    }
                }
            })?);
        }
        if in_home_domain || !shared.is_empty() {
            self.leases.await_watchlist().await;
        }
        let network_roots = NetworkRoots::among(shared.iter().map(|share| share.path()))?;
        Ok(Setting {
            context,
            library,
            served,
            network_roots,
            mounted_by,
            scratch,
            has_stand_ins: !stand_ins.is_empty(),
            view,
            landed: Default::default(),
            replaced: OnceCell::new(),
            forgotten: OnceCell::new(),
        })
    }

    /// Ask only once this timeline's files are in place.
    pub async fn replaced(self: &Rc<Self>) -> io::Result<&Replaced> {
        let setting = self.setting().await.map_err(io::Error::other)?;
        let ask = || {
            self.scope.with_console(async |console| {
                self.scope.ask_console(console, REPLACED_SERVICE).await
            })
        };
        setting.replaced.get_or_try_init(ask).await
    }

    /// Clears this node's caches of the files that rollbacks have changed. No rank may start before.
    pub async fn forget_undone_files(&self, setting: &Setting) -> io::Result<()> {
        if self.scope.replica().await.recoveries().is_empty() {
            return Ok(());
        }
        let undo_scope = setting.direct_undo_scope();
        let forget = async || spawn_blocking(move || forget_undone(&undo_scope)).await?;
        setting.forgotten.get_or_try_init(forget).await.map(drop)
    }

    async fn sees_link_targets(&self, console: HostId) -> anyhow::Result<bool> {
        let targets: Vec<OsString> = self.scope.ask_console(console, TARGETS_SERVICE).await?;
        Ok(targets.iter().all(|target| Path::new(target).exists()))
    }

    /// Gets one of the command line's programs ready to start.
    pub async fn land_program(&self, setting: &Setting, index: usize) -> anyhow::Result<Shipment> {
        let shipment = self.fetch_program(setting, index).await?;
        setting.warm_program(index).await;
        Ok(shipment)
    }

    /// Fetches what this node lacks of a program, outside the job's directories.
    pub async fn fetch_program(&self, setting: &Setting, index: usize) -> anyhow::Result<Shipment> {
        let Some(ProgramContext { program, libraries, .. }) = setting.context.programs.get(index)
        else {
            return Ok(Shipment::default());
        };
        let mut landed = setting.landed.lock().await;
        if let Some(shipment) = landed.get(&index) {
            return Ok(shipment.clone());
        }
        let fetch_code = async |code_file: &CodeFile| match self
            .scope
            .with_console(async |console| {
                self.scope
                    .node
                    .code_fetcher
                    .fetch_code(&self.scope.node.fetcher, console, code_file)
                    .await
            })
            .await
        {
            Ok(CodeLocation::InPlace) => Ok(None),
            _ if setting.view.as_ref().is_some_and(|view| view.shows(code_file)) => Ok(None),
            Ok(CodeLocation::Stored(path)) => Ok(Some(PathBuf::from(path))),
            Err(error) => {
                Err(error).with_context(|| format!("cannot fetch {}", code_file.path().display()))
            }
        };
        let mut stored =
            futures::future::try_join_all(libraries.iter().chain(program).map(fetch_code)).await?;
        let program = stored.split_off(libraries.len()).pop().flatten();
        let library_directories =
            stored.iter().flatten().filter_map(|path| Some(path.parent()?.to_owned())).collect();
        let libraries = libraries.iter().zip(stored);
        let libraries = libraries
            .filter_map(|(code_file, here)| Some((code_file.path().into(), here?)))
            .collect();
        Ok(landed
            .entry(index)
            .or_insert(Shipment { program, library_directories, libraries })
            .clone())
    }
}
