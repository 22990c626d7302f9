//! The libraries that a program starts with, found by the rules of ld.so(8).
//!
//! The loader itself is not given the program: even to list them it runs code that the file chooses,
//! and a cloud may have written the file. It is asked only where the system keeps a library.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use causeway_program_store::{NEEDED_MAX, Needs, expand, search_path};

pub const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// Stands in for a script or a static program, to find what is preloaded.
pub const SHELL: &str = "/bin/sh";

pub const SYSTEM_PRELOADS: &str = "/etc/ld.so.preload";

struct Object {
    path: PathBuf,
    needs: Needs,
    /// The `DT_RPATH` of each object that led to it.
    inherited: Vec<PathBuf>,
    /// Only some processors load it, so it stands in for no other file of its name.
    is_optional: bool,
}

/// In the order of their loading, and by the names under which the loader opens them in `directory`.
/// It has each build that some processor would choose.
pub fn find(
    program: &Path,
    directory: &Path,
    variable: impl Fn(&str) -> Option<OsString>,
) -> io::Result<Vec<PathBuf>> {
    let read = |path: &Path| Some((path.canonicalize().ok()?, Needs::of(path)?));
    let program = read(program).filter(|(_, needs)| !needs.names.is_empty());
    let Some((path, mut needs)) = program.or_else(|| read(SHELL.as_ref())) else {
        return Ok(Vec::new());
    };
    let library_path = variable("LD_LIBRARY_PATH").unwrap_or_default();
    let library_path = words(library_path.as_bytes(), b";").collect::<Vec<_>>().join(":".as_ref());
    let library_path = search_path(&library_path, &path);
    let own = variable("LD_PRELOAD").unwrap_or_default();
    let systems = std::fs::read(SYSTEM_PRELOADS).unwrap_or_default();
    let preloads = words(own.as_bytes(), b": ").chain(words(&systems, b": \t\n"));
    needs.names.splice(..0, preloads.filter(|name| !name.is_empty()).map(Into::into));

    let mut objects = vec![Object { path, needs, inherited: Vec::new(), is_optional: false }];
    let mut known = HashSet::<OsString>::from_iter(Path::new(LOADER).file_name().map(Into::into));
    let (mut tuned, mut optional) = (HashMap::new(), HashSet::new());
    for next in 0..NEEDED_MAX {
        let Some(Object { path, needs, inherited, is_optional }) = objects.get(next) else { break };
        let listed =
            |list: &Option<OsString>| search_path(list.as_deref().unwrap_or_default(), path);
        let (rpath, runpath) =
            ([listed(&needs.rpath), inherited.clone()].concat(), listed(&needs.runpath));
        let first = if needs.runpath.is_none() { &rpath[..] } else { &[] };
        let names = Vec::from_iter(needs.names.iter().filter(|name| !known.contains(*name)));
        let system = system_libraries(&names)?;
        let mut loaded = Vec::new();
        for name in names {
            let places: Vec<_> = match name.as_bytes().contains(&b'/') {
                true => expand(name, path).into_iter().map(|path| (path, false)).collect(),
                false => {
                    let searched = first.iter().chain(&library_path).chain(&runpath);
                    let builds = searched.flat_map(|place| {
                        let tuned = tuned.entry(place.clone());
                        let tuned = tuned.or_insert_with(|| tuned_places(&directory.join(place)));
                        let tuned = Vec::from_iter(tuned.iter().map(|it| (it.join(name), true)));
                        tuned.into_iter().chain([(place.join(name), false)])
                    });
                    builds.chain(system.get(name).map(|path| (path.clone(), false))).collect()
                }
            };
            if known.contains(name) {
                continue;
            }
            for (place, is_tuned) in places {
                let path = directory.join(place);
                let Some(needs) = Needs::of(&path) else { continue };
                let is_optional = *is_optional || is_tuned;
                if !is_optional {
                    known.extend(needs.soname.iter().chain([name]).cloned());
                }
                if !is_optional || optional.insert(path.clone()) {
                    loaded.push(Object { path, needs, inherited: rpath.clone(), is_optional });
                }
                if !is_tuned {
                    break;
                }
            }
        }
        objects.append(&mut loaded);
    }
    let mut seen = HashSet::new();
    let paths = objects.into_iter().skip(1).map(|object| object.path);
    Ok(paths.filter(|path| seen.insert(path.clone())).collect())
}

/// The directories below one of a search path in which the loader first looks for a processor's own build.
fn tuned_places(place: &Path) -> Vec<PathBuf> {
    // Before glibc 2.37, any of these inside one another, in this order.
    let mut older = vec![place.to_owned()];
    for part in ["tls", "haswell", "xeon_phi", "x86_64", "avx512_1", "x86_64"] {
        let inner = Vec::from_iter(older.iter().map(|outer| outer.join(part)));
        older.extend(inner.into_iter().filter(|inner| inner.is_dir()));
    }
    let levels = [4, 3, 2].map(|level| place.join(format!("glibc-hwcaps/x86-64-v{level}")));
    levels.into_iter().filter(|level| level.is_dir()).chain(older.drain(1..)).collect()
}

fn words<'a>(list: &'a [u8], separators: &'a [u8]) -> impl Iterator<Item = &'a OsStr> {
    list.split(|byte| separators.contains(byte)).map(OsStr::from_bytes)
}

/// Where `ld.so.cache` and the default directories have these names. With nothing else in its
/// environment, the loader opens only the system's files.
fn system_libraries(names: &[&OsString]) -> io::Result<HashMap<OsString, PathBuf>> {
    let is_plain = |name: &&OsStr| !name.as_bytes().iter().any(|byte| b"/$: ".contains(byte));
    let names = Vec::from_iter(names.iter().map(|name| name.as_os_str()).filter(is_plain));
    if names.is_empty() {
        return Ok(HashMap::new());
    }
    let mut loader = Command::new(LOADER);
    loader.arg(SHELL).current_dir("/").stdin(Stdio::null()).env_clear();
    loader.env("LD_TRACE_LOADED_OBJECTS", "1").env("LD_PRELOAD", names.join(":".as_ref()));
    let listing = loader.output()?.stdout;
    // A line is "NAME => PATH (ADDRESS)".
    let entry = |line: &str| {
        let (name, rest) = line.trim_start().split_once(" => ")?;
        Some((name.into(), rest.rsplit_once(" (0x")?.0.into()))
    };
    Ok(String::from_utf8_lossy(&listing).lines().filter_map(entry).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Two libraries of each name, of which one needs the other, and programs that find them in each way.
    const BUILD: &str = r#"
        mkdir one two bin elsewhere
        echo 'int main(void) { return 0; }' >main.c
        cc="cc -Wl,--no-as-needed main.c"
        for place in one two; do
            $cc -shared -o $place/libinner.so -lm
            $cc -shared -o $place/libouter.so -L$place -linner
        done
        $cc -shared -o profiler.so -Wl,-soname,libinner.so
        link="-Lone -louter -Wl,-rpath-link,one"
        $cc -o bin/plain $link
        $cc -o bin/rpath $link -Wl,--disable-new-dtags,-rpath,"/$(seq -s :/ 2000)"':$ORIGIN/../one'
        $cc -o bin/runpath $link -linner -Wl,--enable-new-dtags,-rpath,'${ORIGIN}/../one'
        $cc -o bin/named one/libinner.so
        ln -s ../bin/rpath elsewhere/link
    "#;

    #[test]
    fn it_finds_what_the_loader_loads() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let built = Command::new(SHELL).args(["-ec", BUILD]).current_dir(directory).status();
        assert!(built.unwrap().success());
        let real = |path: PathBuf| directory.join(path).canonicalize().unwrap();
        let programs = ["bin/plain", "bin/rpath", "bin/runpath", "bin/named", "elsewhere/link"];
        let environments: [&[_]; 4] = [
            &[],
            &[("LD_LIBRARY_PATH", "none;two")],
            &[("LD_LIBRARY_PATH", "$ORIGIN/../two:one")],
            &[("LD_LIBRARY_PATH", "one"), ("LD_PRELOAD", "./profiler.so libm.so.6")],
        ];
        for (program, environment) in
            programs.iter().flat_map(|it| environments.map(|all| (it, all)))
        {
            let program = directory.join(program);
            let mut traced = Command::new(&program);
            traced.current_dir(directory).env_clear().envs(environment.iter().copied());
            let listing = traced.env("LD_TRACE_LOADED_OBJECTS", "1").output().unwrap().stdout;
            let listing = String::from_utf8(listing).unwrap();
            let loaded = listing.split_whitespace().filter(|it| it.contains('/') && *it != LOADER);
            let variable = |name: &str| Some(environment.iter().find(|it| it.0 == name)?.1.into());

            let found = find(&program, directory, variable).unwrap();

            assert_eq!(
                BTreeSet::from_iter(found.into_iter().map(real)),
                BTreeSet::from_iter(loaded.map(PathBuf::from).map(real)),
                "{program:?} with {environment:?}"
            );
        }
    }
}
