//! Answering to `mpiexec` and `mpirun`: their flags, rewritten as those of `run`.

use std::ffi::{OsStr, OsString};
use std::path::Path;

use clap::CommandFactory;

use crate::Arguments;

const NAMES: [&str; 2] = ["mpiexec", "mpirun"];

/// The command line as `causeway` itself would be given it. Only a call by one of the other names changes.
pub fn as_mpiexec(mut words: Vec<OsString>) -> Vec<OsString> {
    let is_alias = |word: &OsString| {
        Path::new(word).file_stem().is_some_and(|name| NAMES.iter().any(|alias| name == *alias))
    };
    let Some(at) = words.iter().take(2).position(is_alias) else { return words };
    let mut words = words.split_off(at + 1).into_iter();
    let (mut global, mut parts) = (vec!["causeway".into(), "run".into()], Vec::new());
    let mut counted = false;
    while let Some(word) = words.next() {
        let Some(flag) = word.to_str().filter(|word| word.starts_with('-')) else {
            // A program's arguments are its own up to a colon.
            parts.extend((!counted).then(|| "--every-slot".into()));
            parts.push(word);
            parts.extend(words.by_ref().take_while(|word| word != ":"));
            parts.extend((words.len() > 0).then(|| ":".into()));
            counted = false;
            continue;
        };
        let mut value = || words.next().unwrap_or_default();
        let mut assignment = || match value() {
            whole if whole.as_encoded_bytes().contains(&b'=') => whole,
            name => [name, value()].join(OsStr::new("=")),
        };
        match flag.trim_start_matches('-') {
            "n" | "np" => {
                parts.extend(["-n".into(), value()]);
                counted = true;
            }
            "wdir" => parts.extend(["--wdir".into(), value()]),
            "env" => parts.extend(["--env".into(), assignment()]),
            "genv" => global.extend(["--genv".into(), assignment()]),
            "host" | "hosts" => global.extend(["--hosts".into(), value()]),
            "f" | "hostfile" | "machinefile" => global.extend(["--hostfile".into(), value()]),
            "ppn" => global.extend(["--ppn".into(), value()]),
            "bind-to" | "binding" => global.extend(["--bind-to".into(), value()]),
            "l" | "prepend-rank" => global.push("--label".into()),
            "version" => return vec!["causeway".into(), "--version".into()],
            // The whole environment is always forwarded, and agents start ranks without a launcher.
            "envall" | "genvall" => {}
            "launcher" | "bootstrap" => drop(value()),
            own => {
                global.push(word.clone());
                global.extend(takes_value(own).then(value));
            }
        }
    }
    global.into_iter().chain(parts).collect()
}

fn takes_value(flag: &str) -> bool {
    let command = Arguments::command();
    let run = command.find_subcommand("run").into_iter().flat_map(clap::Command::get_arguments);
    run.chain(command.get_arguments())
        .filter(|known| known.get_long() == Some(flag))
        .any(|known| known.get_action().takes_values() && !known.is_require_equals_set())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(line: &str) -> String {
        as_mpiexec(line.split(' ').map(OsString::from).collect())
            .join(OsStr::new(" "))
            .into_string()
            .unwrap()
    }

    #[test]
    fn flags_are_rewritten_and_a_programs_own_arguments_are_not() {
        assert_eq!(
            rewritten(
                "/usr/bin/mpirun -np 4 --on east:5 -genv A 1 ocean -np 2 -l : -l -env B x=y air"
            ),
            "causeway run --on east:5 --genv A=1 --label -n 4 ocean -np 2 -l : --env B=x=y --every-slot air"
        );
        assert_eq!(
            rewritten("mpiexec -genv A=1 -l -n 2 a"),
            "causeway run --genv A=1 --label -n 2 a"
        );
        assert_eq!(rewritten("causeway mpiexec --elastic -n 2 a"), "causeway run --elastic -n 2 a");
        assert_eq!(rewritten("causeway run -n 1 mpiexec"), "causeway run -n 1 mpiexec");
    }
}
