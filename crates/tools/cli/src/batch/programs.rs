//! Tells a call's programs apart. `sbatch` removes every lone `:` from a script's arguments and leaves no trace of it, so
//! a second program would become the first one's arguments. See `journal/programs-under-sbatch.md`.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::bail;
use causeway_console::{Options, locate_program};

/// Stands for `:`.
const SEPARATOR: &str = "::";
/// The user's word that no colon is missing.
const OWN_ARGUMENTS: &str = "--own-arguments";

/// A program's own options, as `run`, `mpiexec` and `srun` spell them.
const COUNTS: [&str; 4] = ["-np", "--np", "--ntasks", "-n"];
const DIRECTORIES: [&str; 2] = ["--wdir", "-wdir"];
const VARIABLES: [&str; 2] = ["--env", "-env"];
const PROGRAM_FILES: [&str; 3] = ["-configfile", "--configfile", "--app"];

/// Their next word that is no option is a script, with which they make one program.
const INTERPRETERS: [&str; 6] = ["python", "julia", "Rscript", "perl", "bash", "sh"];
/// Python's `-m` runs these, and they run the script that follows.
const SCRIPT_RUNNERS: [&str; 3] = ["mpi4py", "mpi4py.run", "mpi4py.futures"];
/// Of the programs here, those without MPI are wrappers such as `env`, or only share a word such as `test` with a model.
const SYSTEM_DIRECTORIES: [&str; 4] = ["/usr/bin", "/usr/sbin", "/bin", "/sbin"];

/// The arguments for `run`, and whether they had [`OWN_ARGUMENTS`].
pub fn for_run(arguments: &[OsString]) -> (Vec<OsString>, bool) {
    let words = arguments.iter().filter(|word| *word != OWN_ARGUMENTS);
    let words = words.map(|word| if word == SEPARATOR { ":".into() } else { word.clone() });
    (words.collect(), arguments.iter().any(|word| word == OWN_ARGUMENTS))
}

/// Refuses a program whose arguments may hold another. `script` gives the text of what was submitted.
pub fn check(options: &Options, script: impl Fn() -> Option<String>) -> anyhow::Result<()> {
    for part in options.parts()? {
        let directories = [part.wdir.as_deref().unwrap_or(".".as_ref()), ".".as_ref()];
        let start = find_options(&part.command).or_else(|| {
            let second = find_second_program(&part.command, &directories);
            second.filter(|_| script().is_none_or(|text| may_pass_arguments_on(&text)))
        });
        if let Some(start) = start {
            bail!(
                "`{}` may be another program, since sbatch removes every `:`. Write `{SEPARATOR}` between programs, as in \
                 `-n 3 atmosphere {SEPARATOR} -n 2 ocean`. If those words are arguments of {}, put {OWN_ARGUMENTS} first",
                part.command[start..].join(OsStr::new(" ")).display(),
                part.command[0].display()
            );
        }
    }
    Ok(())
}

fn is_option(word: &OsString) -> bool {
    word.as_encoded_bytes().starts_with(b"-")
}

/// The value of one of these options at the start of `words`, and the words after it.
fn take_option<'a>(names: &[&str], words: &'a [OsString]) -> Option<(&'a [u8], &'a [OsString])> {
    let (first, rest) = words.split_first()?;
    match names.iter().find_map(|name| first.as_encoded_bytes().strip_prefix(name.as_bytes()))? {
        [] => rest.split_first().map(|(value, rest)| (value.as_encoded_bytes(), rest)),
        [b'=', value @ ..] | value @ [b'0'..=b'9', ..] => Some((value, rest)),
        _ => None,
    }
}

/// Where a program's options begin among the arguments. That program need not exist: its name may be misspelt.
fn find_options(command: &[OsString]) -> Option<usize> {
    let is_count = |(value, _): &(&[u8], _)| value.iter().all(u8::is_ascii_digit);
    (1..command.len()).find(|&start| {
        let (mut words, mut is_placed) = (&command[start..], false);
        loop {
            let count = take_option(&COUNTS, words).filter(is_count);
            if let Some((_, rest)) = count.or_else(|| take_option(&DIRECTORIES, words)) {
                (words, is_placed) = (rest, true);
            } else if let Some((_, rest)) = take_option(&VARIABLES, words) {
                words = rest;
            } else {
                let has_program = match words {
                    [first, _, ..] if first == "--" => true,
                    _ => words.first().is_some_and(|word| !is_option(word)),
                };
                return is_placed && has_program || take_option(&PROGRAM_FILES, words).is_some();
            }
        }
    })
}

/// Finds one that has no options too. Nothing tells that from a program behind a wrapper of the user's own.
fn find_second_program(command: &[OsString], directories: &[&Path]) -> Option<usize> {
    let mut awaits_script = false;
    let mut programs = command.iter().enumerate().filter(|(_, word)| {
        let is_runner = SCRIPT_RUNNERS.iter().any(|it| word == it);
        if is_option(word) || is_runner || std::mem::take(&mut awaits_script) {
            return false;
        }
        let found = directories.iter().find_map(|it| locate_program(word.as_ref(), it));
        let Some(path) = found else { return false };
        awaits_script = is_interpreter(&path);
        awaits_script || may_be_model(path)
    });
    programs.nth(1).map(|(at, _)| at)
}

fn is_interpreter(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    INTERPRETERS.contains(&name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.'))
}

fn may_be_model(path: PathBuf) -> bool {
    // On some file systems every input may be executed.
    let mut start = Vec::new();
    let read = File::open(&path).and_then(|file| file.take(4).read_to_end(&mut start));
    let is_data = read.is_ok() && start != b"\x7fELF" && !start.starts_with(b"#!");
    let is_system = SYSTEM_DIRECTORIES.iter().any(|it| path.parent() == Some(it.as_ref()));
    let lacks_mpi = || causeway_embedded_library::check(&path).is_ok_and(|it| it.calls.is_empty());
    !(is_data || is_system && lacks_mpi())
}

/// A shell script that never names its arguments has typed the call itself.
fn may_pass_arguments_on(script: &str) -> bool {
    let is_shell = script.lines().next().is_some_and(|line| line.contains("sh"));
    let names_argument = |after_dollar: &str| {
        after_dollar.trim_start_matches('{').starts_with(|it| matches!(it, '@' | '*' | '1'..='9'))
    };
    !is_shell || script.split('$').skip(1).any(names_argument)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use clap::Parser;

    use super::*;

    const SUBMITTED: &str = "#!/bin/bash\nexec causeway batch -- \"$@\"\n";

    #[derive(Parser)]
    struct Call {
        #[command(flatten)]
        options: Options,
    }

    /// The words that are taken for another program. In the line, `@` is a directory with a model's files.
    fn doubted(script: &str, line: &str) -> Option<String> {
        let place = tempfile::tempdir().unwrap();
        for (name, text) in
            [("air", "\x7fELF"), ("python3", "\x7fELF"), ("sea", "#!/bin/sh"), ("input", "&run /")]
        {
            std::fs::write(place.path().join(name), text).unwrap();
            std::fs::set_permissions(place.path().join(name), PermissionsExt::from_mode(0o755))
                .unwrap();
        }
        let place = place.path().to_str().unwrap();
        let words = line.replace('@', place);
        let (words, _) = for_run(&Vec::from_iter(words.split(' ').map(OsString::from)));
        let error = check(&Call::parse_from(words).options, || Some(script.into())).err()?;
        Some(error.to_string().split('`').nth(1).unwrap().replace(place, "@"))
    }

    #[test]
    fn a_program_that_has_lost_its_colon_is_found_in_each_spelling() {
        for second in [
            "-n 2 @/sea",
            "-n2 misspelt",
            "-n=2 -- sea",
            "-np 2 sea -v",
            "--env A=1 --wdir=east -n 2 ./sea",
            "-n 2 --wdir east --env=A=1 ./sea",
            "-wdir east ./sea",
            "-configfile others",
            "@/sea",
            "@/air @/input",
            "sh sea.sh",
        ] {
            for first in
                ["-n 3 @/air", "-n 3 env A=1 @/air -v", "-n 1 @/sea :: -n 3 bash -e air.sh"]
            {
                let line = format!("{first} {second}");
                assert_eq!(doubted(SUBMITTED, &line).as_deref(), Some(second), "{line}");
            }
        }
        assert_eq!(doubted(SUBMITTED, "--wdir @ -n 3 air -n 2 -x A sea").as_deref(), Some("sea"));
    }

    #[test]
    fn a_models_usual_arguments_pass() {
        for line in [
            "-n 3 @/air :: -n 2 @/sea : -n 1 @/sea",
            "-n 3 @/air @/input -n 100",
            "-n 3 @/air -n 100 -o out -name x y",
            "-n 3 @/air --case test --order sort",
            "-n 3 env A=1 nice @/air",
            "-n 3 sh -e @/sea @/input",
            "-n 3 @/python3 -m mpi4py @/sea",
        ] {
            assert_eq!(doubted(SUBMITTED, line), None, "{line}");
        }
    }

    #[test]
    fn a_wrapper_passes_in_a_script_that_has_typed_the_call() {
        let line = "-n 3 @/sea @/air";
        assert_eq!(doubted("#!/bin/bash\nexec bash slurm.sbatch $WRAPPER $MODEL\n", line), None);
        for script in [SUBMITTED, "#!/bin/sh\nrun ${@:2}", "#!/usr/bin/python3\nrun(argv)"] {
            assert_eq!(doubted(script, line).as_deref(), Some("@/air"), "{script}");
        }
    }
}
