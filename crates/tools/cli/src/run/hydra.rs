//! Answering to `mpiexec` and `mpirun`: MPICH's and Open MPI's flags, rewritten as those of `run`.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::path::Path;

use anyhow::{Context, ensure};
use clap::CommandFactory;
use clap::error::ErrorKind;

use crate::Arguments;

const NAMES: [&str; 2] = ["mpiexec", "mpirun"];

/// These have no effect. An agent deals out its node's cores itself, also after a move, and `status` shows the places.
const PLACING_OR_REPORTING: [&str; 17] = [
    "bycore",
    "byslot",
    "bysocket",
    "display-allocation",
    "display-devel-map",
    "display-map",
    "display-topo",
    "nooversubscribe",
    "print-all-exitcodes",
    "print-rank-map",
    "q",
    "quiet",
    "report-bindings",
    "use-hwthread-cpus",
    "use-hwthreads-as-cpus",
    "v",
    "verbose",
];
const PLACING_WITH_VALUE: [&str; 4] = ["display", "membind", "rank-by", "topolib"];

/// The parts of a node, by which ranks can be dealt to its cores.
const NODE_PARTS: [&str; 10] = [
    "slot", "hwthread", "core", "l1cache", "l2cache", "l3cache", "numa", "socket", "package",
    "board",
];

/// The command line as `causeway` itself would be given it. Only a call by one of the other names changes.
/// A flag that has no equal ends the process, as any mistake on a command line does.
pub fn as_mpiexec(words: Vec<OsString>) -> Vec<OsString> {
    rewrite(words).unwrap_or_else(|error| {
        let plain = |error| clap::Error::raw(ErrorKind::UnknownArgument, format!("{error:#}\n"));
        error.downcast().unwrap_or_else(plain).exit()
    })
}

fn rewrite(mut words: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    let position = |aliases: &[&str]| {
        let mut names = words.iter().take(2).map(|word| Path::new(word).file_stem());
        names.position(|name| name.is_some_and(|name| aliases.iter().any(|alias| name == *alias)))
    };
    if let Some(at) = position(&["srun"]) {
        let allocated = std::env::var("SLURM_NTASKS").ok().and_then(|tasks| tasks.parse().ok());
        let arguments = super::srun::rewrite(&words[at + 1..], allocated)?;
        return Ok([vec!["causeway".into(), "run".into()], arguments].concat());
    }
    let Some(at) = position(&NAMES) else { return Ok(words) };
    let mut line = Line { unread: words.split_off(at + 1).into(), ..Line::default() };
    while let Some(word) = line.unread.pop_front() {
        match word.to_str().filter(|word| word.starts_with('-')) {
            Some("-V" | "-version" | "--version") => {
                return Ok(vec!["causeway".into(), "--version".into()]);
            }
            Some(flag) => line.take_flag(flag)?,
            None => line.take_program(word),
        }
    }
    ensure!(
        !line.counts_by_part || !line.parts.contains(&"--every-slot".into()),
        "a number of ranks for each part of a node needs -n"
    );
    Ok([vec!["causeway".into(), "run".into()], line.global, line.parts].concat())
}

#[derive(Default)]
struct Line {
    unread: VecDeque<OsString>,
    /// The options of the whole job.
    global: Vec<OsString>,
    /// The programs with their own options, between colons.
    parts: Vec<OsString>,
    /// Whether the next program has had its `-n`.
    is_counted: bool,
    has_read_file: bool,
    /// Whether ranks are counted for each socket or the like, whose number is not known here.
    counts_by_part: bool,
}

impl Line {
    /// A program's arguments are its own up to a colon.
    fn take_program(&mut self, program: OsString) {
        self.parts.extend((!std::mem::take(&mut self.is_counted)).then(|| "--every-slot".into()));
        self.parts.push(program);
        self.parts.extend(std::iter::from_fn(|| self.unread.pop_front().filter(|it| it != ":")));
        self.parts.extend((!self.unread.is_empty()).then(|| ":".into()));
    }

    fn take_flag(&mut self, flag: &str) -> anyhow::Result<()> {
        // A program's own options must not be taken for the whole job's.
        if let Some((name, value)) = flag.split_once('=')
            && matches!(name.trim_start_matches('-'), "env" | "wdir")
        {
            self.parts.push(format!("--{}={value}", name.trim_start_matches('-')).into());
            return Ok(());
        }
        // Open MPI 5 also takes a value after an equals sign.
        if let Some((name, value)) = flag.split_once('=')
            && ["map-by"]
                .iter()
                .chain(&PLACING_WITH_VALUE)
                .any(|it| *it == name.trim_start_matches('-'))
        {
            self.unread.push_front(value.into());
            return self.take_flag(name);
        }
        let Self { unread, global, parts, .. } = self;
        let mut value = || unread.pop_front().with_context(|| format!("{flag} needs a value"));
        let has_equals_sign = |word: &OsString| word.as_encoded_bytes().contains(&b'=');
        let mut assignment = || match value()? {
            whole if has_equals_sign(&whole) => anyhow::Ok(whole),
            name => Ok([name, value()?].join(OsStr::new("="))),
        };
        match flag.trim_start_matches('-') {
            "n" | "np" | "c" => {
                parts.extend(["-n".into(), value()?]);
                self.is_counted = true;
            }
            "wdir" | "wd" => parts.extend(["--wdir".into(), value()?]),
            "env" => parts.extend(["--env".into(), assignment()?]),
            "genv" => global.extend(["--genv".into(), assignment()?]),
            "x" => match value()? {
                whole if has_equals_sign(&whole) => parts.extend(["--env".into(), whole]),
                _forwarded_anyway => {}
            },
            "H" | "host" | "hosts" | "hostlist" => global.extend(["--hosts".into(), value()?]),
            "f" | "hostfile" | "machinefile" => global.extend(["--hostfile".into(), value()?]),
            "ppn" | "perhost" | "N" | "npernode" => global.extend(["--ppn".into(), value()?]),
            "pernode" => global.push("--ppn=1".into()),
            "map-by" => {
                let policy = value()?.to_string_lossy().to_lowercase();
                self.counts_by_part |= policy.starts_with("ppr:") && !policy.contains(":node");
                global.extend(mapping(flag, &policy)?);
            }
            "npersocket" => {
                value()?;
                self.counts_by_part = true;
            }
            "cpus-per-proc" | "cpus-per-rank" => {
                global.extend(["--cores-per-rank".into(), value()?])
            }
            "bind-to" | "binding" => global.extend(["--bind-to".into(), value()?]),
            "iface" => global.extend(["--interface".into(), value()?]),
            "l" | "prepend-rank" | "tag-output" => global.push("--label".into()),
            "h" | "help" => global.push("--help".into()),
            "configfile" | "app" => {
                ensure!(!std::mem::replace(&mut self.has_read_file, true), "{flag} comes twice");
                let file = value()?;
                let words = read_programs(file.as_ref())
                    .with_context(|| format!("cannot use {flag} {}", file.display()))?;
                words.into_iter().rev().for_each(|word| unread.push_front(word.into()));
            }
            // The whole environment is always forwarded, a node takes any number of ranks, and agents start them.
            "envall" | "genvall" | "oversubscribe" | "allow-run-as-root" => {}
            "envlist" | "genvlist" | "launcher" | "bootstrap" => drop(value()?),
            // These tune Open MPI's own parts.
            "mca" | "gmca" => drop((value()?, value()?)),
            name if PLACING_OR_REPORTING.contains(&name) => {}
            name if PLACING_WITH_VALUE.contains(&name) => drop(value()?),
            own => {
                let takes_value = takes_value(own).with_context(|| {
                    format!("{flag} is not supported; `causeway run --help` lists what is")
                })?;
                global.push(format!("--{own}").into());
                global.extend(takes_value.then(value).transpose()?);
            }
        }
        Ok(())
    }
}

/// Reads `PART`, `node` or `ppr:N:PART`, with qualifiers.
fn mapping(flag: &str, policy: &str) -> anyhow::Result<Vec<OsString>> {
    let unsupported = || anyhow::anyhow!("{flag} {policy} is not supported; use -ppn and -bind-to");
    let words = Vec::from_iter(policy.split([':', ',']));
    let (per_node, qualifiers) = match &words[..] {
        ["node", rest @ ..] => (Some("1"), rest),
        ["ppr", ranks, "node", rest @ ..] => (Some(*ranks), rest),
        ["ppr", _, part, rest @ ..] | [part, rest @ ..] if NODE_PARTS.contains(part) => {
            (None, rest)
        }
        _ => return Err(unsupported()),
    };
    let mut options = Vec::from_iter(per_node.map(|ranks| format!("--ppn={ranks}").into()));
    for qualifier in qualifiers {
        match (qualifier.strip_prefix("pe="), *qualifier) {
            (Some(cores), _) => options.push(format!("--cores-per-rank={cores}").into()),
            (_, "span" | "oversubscribe" | "nooversubscribe" | "hwtcpus" | "corecpus") => {}
            _ => return Err(unsupported()),
        }
    }
    Ok(options)
}

/// Each line of the file is a program with its flags.
fn read_programs(file: &Path) -> anyhow::Result<Vec<String>> {
    let mut programs = Vec::from_iter(read_words(file)?.into_iter().map(|(_, words)| words));
    programs.iter_mut().for_each(|words| drop(words.pop_if(|last| last == ":")));
    programs.retain(|words| !words.is_empty());
    Ok(programs.join(&":".to_owned()))
}

/// The lines that have words, quoted as for a shell, each with its number.
pub(super) fn read_words(file: &Path) -> anyhow::Result<Vec<(usize, Vec<String>)>> {
    let text = std::fs::read_to_string(file)?;
    let mut lines = Vec::new();
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let words = shlex::split(line)
            .with_context(|| format!("line {number} ends inside quotes or with a backslash"))?;
        lines.extend((!words.is_empty()).then_some((number, words)));
    }
    ensure!(!lines.is_empty(), "it names no program");
    Ok(lines)
}

/// Whether this long option of `run` takes the next word. Nothing, if there is no such option.
fn takes_value(option: &str) -> Option<bool> {
    let command = Arguments::command();
    let run = command.find_subcommand("run").into_iter().flat_map(clap::Command::get_arguments);
    let name = option.split('=').next();
    let known = run.chain(command.get_arguments()).find(|known| known.get_long() == name)?;
    Some(
        known.get_action().takes_values() && !known.is_require_equals_set() && name == Some(option),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(line: &str) -> String {
        match rewrite(line.split(' ').map(OsString::from).collect()) {
            Ok(words) => words.join(OsStr::new(" ")).into_string().unwrap(),
            Err(error) => format!("{error:#}"),
        }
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
        assert_eq!(
            rewritten("mpiexec -n 1 a : --env=A=1 -wdir=air -n 1 b"),
            "causeway run -n 1 a : --env=A=1 --wdir=air -n 1 b"
        );
        assert_eq!(rewritten("causeway run -n 1 mpiexec"), "causeway run -n 1 mpiexec");
        assert_eq!(
            rewritten("mpirun --mca btl self -x PATH -x A=1 --map-by ppr:4:node --name=j -c 8 a"),
            "causeway run --ppn=4 --name=j --env A=1 -n 8 a"
        );
    }

    #[test]
    fn flags_that_only_place_or_report_are_taken() {
        assert_eq!(
            rewritten(
                "mpirun --use-hwthread-cpus --rank-by=core -print-rank-map --map-by socket -n 2 a"
            ),
            "causeway run -n 2 a"
        );
        assert_eq!(
            rewritten("mpirun --report-bindings --map-by=ppr:2:node:PE=4,span -n 2 a"),
            "causeway run --ppn=2 --cores-per-rank=4 -n 2 a"
        );
    }

    #[test]
    fn a_flag_is_refused_by_its_own_name() {
        for flags in ["-prepend-pattern", "-genvnone", "--map-by rankfile:file=ranks"] {
            let said = rewritten(&format!("mpiexec {flags} -n 1 a"));
            assert!(said.starts_with(&format!("{flags} is not supported")), "{said}");
        }
        assert_eq!(rewritten("mpiexec -np"), "-np needs a value");
        assert!(rewritten("mpiexec --map-by ppr:2:socket a").contains("needs -n"));
    }

    #[test]
    fn a_file_of_programs_reads_as_people_save_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().display();
        let with = |text: &str| {
            std::fs::write(&file, text).unwrap();
            rewritten(&format!("mpiexec -l -configfile {path}"))
        };
        assert_eq!(
            with("\u{feff}# both\r\n-n 2 ocean 'a#b' :\r\n\r\n-n 1 air # last\r\n"),
            "causeway run --label -n 2 ocean a#b : -n 1 air"
        );
        assert!(with("\n-n 2 'ocean").contains("line 2 ends inside quotes"));
        assert!(with("# none").ends_with("it names no program"));
        assert_eq!(with(&format!("-configfile {path}")), "-configfile comes twice");
    }
}
