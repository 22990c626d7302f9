//! MPI programs, built with the stock compilers and kept for later tests.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fmt, ops};

/// A built program. It displays as one word of a command line.
#[derive(Clone, Debug)]
pub struct Program(pub PathBuf);

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&shlex::try_quote(&self.0.to_string_lossy()).map_err(|_| fmt::Error)?)
    }
}

impl ops::Deref for Program {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

/// The root of the checkout.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .ancestors()
        .nth(2)
        .expect("the harness is two folders down")
}

/// Builds a C or Fortran file, named from the root of the checkout, with `mpicc` or `mpifort`.
#[track_caller]
pub fn compile(source: &str) -> Program {
    compile_with(source, &[])
}

#[track_caller]
pub fn compile_with(source: &str, flags: &[&str]) -> Program {
    let source = repository().join(source);
    let name = source.file_stem().expect("a source file has a name").to_string_lossy();
    let is_c = source.extension().is_some_and(|extension| extension == "c");
    build(source.parent().expect("it is in a folder"), &name, flags, |program| {
        let mut command = Command::new(if is_c { "mpicc" } else { "mpifort" });
        command.args(["-O2", "-g", "-Wall"]).arg(&source).arg("-o").arg(program);
        command.args(flags).arg("-lm");
        command
    })
}

/// Builds one of the programs in `examples/`.
#[track_caller]
pub fn example(name: &str) -> Program {
    let sources = repository().join("examples");
    build(&sources, name, &[], |program| {
        let mut command = Command::new("make");
        let folder = program.parent().expect("it is in a folder");
        command.arg("-C").arg(&sources).arg(format!("OUT={}", folder.display())).arg(program);
        command
    })
}

/// A program's folder is named for all that may go into it, so no test ever replaces a file that
/// another is running.
#[track_caller]
fn build(
    sources: &Path,
    name: &str,
    flags: &[&str],
    command: impl FnOnce(&Path) -> Command,
) -> Program {
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{sources:?} {name} {flags:?}").as_bytes());
    hash_tree(sources, &mut hasher);
    let folder = crate::build_directory().join("programs").join(&hasher.finalize().to_hex()[..16]);
    fs::create_dir_all(&folder).unwrap();
    let lock = File::open(&folder).unwrap();
    lock.lock().unwrap();
    let (program, built) = (folder.join(name), folder.join("built"));
    if !built.exists() {
        let mut command = command(&program);
        let output = command.current_dir(&folder).output();
        let output = output.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        assert!(
            output.status.success(),
            "{command:?}:\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        File::create(built).unwrap();
    }
    Program(program)
}

fn hash_tree(path: &Path, hasher: &mut blake3::Hasher) {
    let Ok(entries) = fs::read_dir(path) else {
        hasher.update(&fs::read(path).unwrap_or_default());
        return;
    };
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.iter().for_each(|path| hash_tree(path, hasher));
}
