//! Finding a job's programs at home, with the libraries that they load.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use causeway_agent::console::ProgramContext;
use causeway_embedded_library::{Installed, install_outline};
use causeway_files::{Server, real_path};
use causeway_wire::Program;
use rustix::fs::Access;

use super::libraries::{self, LOADER, SHELL, SYSTEM_PRELOADS};
use super::options::Part;

const SEARCH_PATHS: [&str; 2] = ["PATH", "LD_LIBRARY_PATH"];

/// What the C library reads in nearly every program, and a shell for `system`.
const ALWAYS_USED: [&str; 8] = [
    LOADER,
    SHELL,
    "/etc/ld.so.cache",
    SYSTEM_PRELOADS,
    "/etc/localtime",
    "/usr/lib/locale/C.utf8",
    "/usr/lib/locale/C.utf8/LC_MESSAGES",
    "/usr/share/locale/locale.alias",
];

/// These belong to the loader, and a node that has no view of home's uses its own.
const C_LIBRARY: [&str; 9] = [
    "ld-linux",
    "libc.so",
    "libm.so",
    "libmvec.so",
    "libdl.so",
    "libpthread.so",
    "librt.so",
    "libutil.so",
    "libresolv.so",
];

pub fn directory(path: &Path) -> anyhow::Result<PathBuf> {
    let found = real_path(path).and_then(|found| found.read_dir().map(|_| found));
    found.with_context(|| format!("cannot use the directory {}", path.display()))
}

/// The file that a rank in this directory would run.
pub fn locate_program(name: &Path, directory: &Path) -> Option<PathBuf> {
    let search = std::env::var_os("PATH")
        .filter(|_| !name.as_os_str().as_bytes().contains(&b'/'))
        .unwrap_or_default();
    let places = std::env::split_paths(&search).chain([PathBuf::new()]);
    let is_program =
        |path: &PathBuf| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    places.map(|place| directory.join(place).join(name)).find(is_program)
}

pub fn find(part: &Part, number: u32) -> anyhow::Result<Program> {
    let directory = directory(part.wdir.as_deref().unwrap_or(Path::new(".")))?;
    let name = Path::new(&part.command[0]);
    let found = locate_program(name, &directory).with_context(|| {
        format!("cannot run {}: no executable file has that name", name.display())
    })?;
    let checked = real_path(&found).and_then(|_| causeway_process::check_line_ends(&found));
    checked.with_context(|| format!("cannot run {}", name.display()))?;
    // Nodes know home's directories by their real paths. The name stays, since a program may act on it.
    let path = found
        .parent()
        .unwrap_or(&found)
        .canonicalize()?
        .join(found.file_name().unwrap_or_default());
    causeway_embedded_library::check(&path)?;
    Ok(Program {
        path: path.into(),
        arguments: part.command[1..].to_vec(),
        directory: directory.into(),
        number,
    })
}

/// Offers nodes the program and its libraries, where the job's directories do not hold them.
pub fn offer(
    server: &Server,
    program: &Program,
    mut environment: Vec<(OsString, OsString)>,
) -> anyhow::Result<ProgramContext> {
    let disks = causeway_mover::disks_variable(|path| server.serves(path));
    environment.extend(disks.context("cannot read this host's mounts")?);
    let is_outside = |path: &PathBuf| path.canonicalize().is_ok_and(|real| !server.serves(&real));
    // A file that this user may run but not read can still be on every node.
    let ship = |path| server.ship(path).ok();
    let variable = |name: &OsStr| {
        let own = environment.iter().rfind(|(known, _)| known == name);
        own.map(|(_, value)| value.clone()).or_else(|| std::env::var_os(name))
    };
    server.ship_library(causeway_embedded_library::fingerprint());
    let libraries = libraries(program, variable)?;
    let searched = SEARCH_PATHS.iter().filter_map(|name| variable(name.as_ref()));
    let searched = searched.flat_map(|list| std::env::split_paths(&list).collect::<Vec<_>>());
    let start = searched.chain(libraries.clone()).chain(ALWAYS_USED.map(PathBuf::from));
    server.expect(
        start
            .chain([program.path.clone().into()])
            .map(|path| Path::new(&program.directory).join(path)),
    );
    let all = libraries.iter().cloned().chain([program.path.clone().into()]);
    let served = all.filter(|path| !is_outside(path)).map(Into::into).collect();
    let libraries = libraries.into_iter().filter(|path| !is_c_library(path));
    let libraries = libraries.filter(is_outside).filter_map(ship).collect();
    Ok(ProgramContext {
        program: Some(PathBuf::from(&program.path)).filter(is_outside).and_then(ship),
        libraries,
        served,
        environment,
    })
}

/// What the loader would load for a program, other than our MPI library.
fn libraries(
    program: &Program,
    variable: impl Fn(&OsStr) -> Option<OsString>,
) -> anyhow::Result<Vec<PathBuf>> {
    let (path, directory) = (program.path.as_ref(), program.directory.as_ref());
    let (scratch, mut paths) = loaded_files(path, directory, variable, install_outline)?;
    paths.retain(|path| !path.starts_with(scratch.path()));
    Ok(paths)
}

/// What the loader would load for a program, with our MPI library in place of MPICH's. `install` puts ours
/// in the directory that is returned.
pub fn loaded_files(
    program: &Path,
    directory: &Path,
    variable: impl Fn(&OsStr) -> Option<OsString>,
    install: fn(&Path) -> std::io::Result<Installed>,
) -> anyhow::Result<(tempfile::TempDir, Vec<PathBuf>)> {
    let scratch = tempfile::tempdir_in("/tmp").context("cannot make a directory in /tmp")?;
    let substitution = install(scratch.path())?.environment(&variable);
    let variable = |name: &str| {
        let substitute = substitution.iter().find(|(known, _)| known == name);
        substitute.map(|(_, value)| value.clone()).or_else(|| variable(name.as_ref()))
    };
    let paths = libraries::find(program, directory, variable)
        .context("cannot ask the loader for the system's libraries")?;
    Ok((scratch, paths))
}

fn is_c_library(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    C_LIBRARY.iter().any(|part| name.starts_with(part))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_librarys_outline_leads_to_the_same_files_as_the_library() {
        let preload = |name: &OsStr| {
            (name == "LD_PRELOAD").then(|| "libmpifort_gnu.so.12 libmpifort_cray.so.12".into())
        };
        let [whole, outline] =
            [causeway_embedded_library::install, install_outline].map(|install| {
                let (scratch, paths) =
                    loaded_files(libraries::SHELL.as_ref(), "/".as_ref(), preload, install)
                        .unwrap();
                let shorten =
                    |path: PathBuf| path.strip_prefix(&scratch).unwrap_or(&path).to_owned();
                Vec::from_iter(paths.into_iter().map(shorten))
            });
        assert_eq!(whole, outline);
        for name in ["libmpi.so.12", "libmpifort_gnu.so.12", "libgcc_s.so.1"] {
            assert!(outline.iter().any(|path| path.ends_with(name)), "{name}: {outline:?}");
        }
    }
}
