//! Answering to `srun`: Slurm's flags, rewritten as those of `run`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use causeway_placement::RANKS_MAX;
use clap::{Arg, ArgAction, CommandFactory, FromArgMatches, Parser};

/// These only place ranks or report. An agent deals out its node's cores itself, also after a move.
const IGNORED: [(&str, Option<char>); 7] = [
    ("exact", None),
    ("overlap", None),
    ("overcommit", Some('O')),
    ("oversubscribe", Some('s')),
    ("quiet", Some('Q')),
    ("unbuffered", Some('u')),
    ("verbose", Some('v')),
];
const IGNORED_WITH_VALUE: [(&str, Option<char>); 12] = [
    ("cpu-bind", None),
    ("cpu_bind", None),
    ("cpu-freq", None),
    ("distribution", Some('m')),
    ("hint", None),
    ("mem", None),
    ("mem-bind", None),
    ("mem-per-cpu", None),
    ("mpi", None),
    ("ntasks-per-core", None),
    ("ntasks-per-socket", None),
    ("threads-per-core", None),
];
/// A value comes only after `=`. A failed rank always ends the job, and ranks always get `run`'s limits.
const IGNORED_WITH_OPTIONAL_VALUE: [(&str, Option<char>); 3] =
    [("exclusive", None), ("kill-on-bad-exit", Some('K')), ("propagate", None)];

/// As `causeway run`, with the flags of Slurm's srun. `: FLAGS PROGRAM` adds another program
#[derive(Parser)]
#[command(name = "srun", version, no_binary_name = true, args_override_self = true)]
struct Component {
    /// The number of ranks [default: SLURM_NTASKS, or as --nodes gives]
    #[arg(short = 'n', long)]
    ntasks: Option<u32>,
    /// Only counts ranks, if nothing else does
    #[arg(short = 'N', long, env = "SLURM_JOB_NUM_NODES")]
    nodes: Option<u32>,
    /// As --ppn
    #[arg(long, alias = "tasks-per-node", env = "SLURM_NTASKS_PER_NODE")]
    ntasks_per_node: Option<u32>,
    /// As --cores-per-rank
    #[arg(short = 'c', long)]
    cpus_per_task: Option<u32>,
    /// As --hosts, with ranges such as n[1-4]
    #[arg(short = 'w', long)]
    nodelist: Option<String>,
    /// As --wdir
    #[arg(short = 'D', long)]
    chdir: Option<OsString>,
    /// As --name
    #[arg(short = 'J', long)]
    job_name: Option<String>,
    /// Start each line of output with its rank
    #[arg(short = 'l', long)]
    label: bool,
    /// ALL, and perhaps NAME=VALUE
    #[arg(long, value_delimiter = ',')]
    export: Vec<String>,
    /// PROGRAM is a file that has the ranks and their program on each line
    #[arg(long)]
    multi_prog: bool,
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    command: Vec<OsString>,
}

/// The arguments of `run`. `allocated` is the allocation's number of tasks, if it has one.
pub fn rewrite(words: &[OsString], allocated: Option<u32>) -> anyhow::Result<Vec<OsString>> {
    let parse = |words| Ok(Component::from_arg_matches(&command().try_get_matches_from(words)?)?);
    let components: Vec<_> =
        words.split(|word| word == ":").map(parse).collect::<anyhow::Result<_>>()?;
    let allocated = allocated.filter(|_| components.len() == 1);
    // Ranks get their own values for the variables that the job has.
    let mut line = Vec::from_iter(
        ["SLURM_PROCID", "SLURM_LOCALID", "SLURM_NTASKS"].map(|it| format!("--genv={it}=0").into()),
    );
    line.extend(job_options(&components)?.into_iter().map(OsString::from));
    let mut parts = Vec::new();
    for component in &components {
        parts.extend(component.parts(allocated)?);
    }
    line.extend(parts.join(&OsString::from(":")));
    Ok(line)
}

fn command() -> clap::Command {
    let named = |(long, short)| Arg::new(long).long(long).short(short).help("Has no effect");
    Component::command()
        .args(IGNORED.map(|flag| named(flag).action(ArgAction::Count)))
        .args(IGNORED_WITH_VALUE.map(named))
        .args(
            IGNORED_WITH_OPTIONAL_VALUE
                .map(|flag| named(flag).num_args(0..=1).require_equals(true)),
        )
}

/// `run` has these for the whole job, so a number counts only if all components give it.
fn job_options(components: &[Component]) -> anyhow::Result<Vec<String>> {
    let agreed = |number: fn(&Component) -> Option<u32>| {
        number(&components[0])
            .filter(|&first| components.iter().all(|it| number(it) == Some(first)))
    };
    let mut hosts = Vec::new();
    for list in components.iter().filter_map(|it| it.nodelist.as_deref()) {
        hosts.extend(causeway_fleet::expand_hostlist(list).map_err(anyhow::Error::msg)?);
    }
    let options = [
        agreed(|it| it.ntasks_per_node).map(|ranks| format!("--ppn={ranks}")),
        agreed(|it| it.cpus_per_task).map(|cores| format!("--cores-per-rank={cores}")),
        (!hosts.is_empty()).then(|| format!("--hosts={}", hosts.join(","))),
        components.iter().find_map(|it| it.job_name.as_ref()).map(|name| format!("--name={name}")),
        components.iter().any(|it| it.label).then(|| "--label".into()),
    ];
    Ok(options.into_iter().flatten().collect())
}

impl Component {
    /// Each program, with its own options.
    fn parts(&self, allocated: Option<u32>) -> anyhow::Result<Vec<Vec<OsString>>> {
        let per_node = |nodes: u32| nodes.saturating_mul(self.ntasks_per_node.unwrap_or(1));
        let tasks = self.ntasks.or(allocated).or(self.nodes.map(per_node));
        let mut options = Vec::new();
        options.extend(self.chdir.iter().flat_map(|it| ["--wdir".into(), it.clone()]));
        if let Some((first, assignments)) = self.export.split_first() {
            ensure!(first == "ALL", "--export must begin with ALL, since ranks get all variables");
            let assignments = assignments.iter().filter(|it| it.contains('='));
            options.extend(assignments.map(|it| OsString::from(format!("--env={it}"))));
        }
        let programs = match &self.command[..] {
            [file, arguments @ ..] if self.multi_prog => {
                let file = PathBuf::from(file);
                let programs = read_programs(&file, tasks, arguments);
                programs.with_context(|| format!("cannot use --multi-prog {}", file.display()))?
            }
            command => vec![(tasks, command.to_vec())],
        };
        let part = |(tasks, command): (Option<u32>, _)| {
            let count = tasks.map_or("--every-slot".into(), |tasks| format!("-n{tasks}"));
            [vec![count.into()], options.clone(), command].concat()
        };
        Ok(programs.into_iter().map(part).collect())
    }
}

/// Neighbouring ranks with one command make one program. Each line's arguments are followed by `further` ones.
fn read_programs(
    file: &Path,
    tasks: Option<u32>,
    further: &[OsString],
) -> anyhow::Result<Vec<(Option<u32>, Vec<OsString>)>> {
    let mut commands = BTreeMap::new();
    for (number, words) in super::hydra::read_words(file)? {
        let ranks = ranks_of(&words[0], tasks).with_context(|| format!("line {number}"))?;
        ensure!(words.len() > 1, "line {number} names no program");
        let is_rest = words[0] == "*";
        let ranks = Vec::from_iter(ranks.filter(|rank| !is_rest || !commands.contains_key(rank)));
        for (offset, rank) in ranks.into_iter().enumerate() {
            let fill = |word: &String| {
                word.replace("%t", &rank.to_string()).replace("%o", &offset.to_string()).into()
            };
            let command = Vec::from_iter(words[1..].iter().map(fill).chain(further.to_vec()));
            ensure!(commands.insert(rank, command).is_none(), "line {number} repeats rank {rank}");
        }
    }
    let tasks = tasks.unwrap_or(commands.len() as u32);
    if let Some(rank) = (0..tasks).find(|rank| !commands.contains_key(rank)) {
        bail!("it has no program for rank {rank}");
    }
    ensure!(commands.len() == tasks as usize, "it has more than {tasks} ranks");
    let commands = Vec::from_iter(commands.into_values());
    let program = |alike: &[Vec<OsString>]| (Some(alike.len() as u32), alike[0].clone());
    Ok(commands.chunk_by(Vec::eq).map(program).collect())
}

/// Reads `0,3-5`, or `*` for all.
fn ranks_of(list: &str, tasks: Option<u32>) -> anyhow::Result<impl Iterator<Item = u32>> {
    let range = |text: &str| {
        if text == "*" {
            return Ok(0..tasks.context("`*` needs --ntasks")?.min(RANKS_MAX));
        }
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse::<u32>()) {
            (Ok(first), Ok(last)) if first <= last && last < RANKS_MAX => Ok(first..last + 1),
            _ => bail!("{text:?} is not a rank or a range of ranks"),
        }
    };
    Ok(list.split(',').map(range).collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(line: &str, allocated: Option<u32>) -> String {
        match rewrite(&Vec::from_iter(line.split(' ').map(OsString::from)), allocated) {
            Ok(words) => words[3..].join(" ".as_ref() as &std::ffi::OsStr).into_string().unwrap(),
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn flags_that_place_or_report_are_taken_and_others_are_refused_by_name() {
        assert_eq!(
            rewritten("-l -K --exclusive --cpu-bind=cores -m block:block -vv -c 2 a -n 3", Some(8)),
            "--cores-per-rank=2 --label -n8 a -n 3"
        );
        assert_eq!(
            rewritten("-N2 --ntasks-per-node=3 -w n[1-2] --export=ALL,A=1 a", None),
            "--ppn=3 --hosts=n1,n2 -n6 --env=A=1 a"
        );
        assert_eq!(
            rewritten("-n2 -c4 air : -D sea -n 1 sea", Some(8)),
            "-n2 air : -n1 --wdir sea sea"
        );
        assert!(rewritten("--output=log -n 2 a", None).contains("'--output'"));
        assert!(rewritten("--export=NONE a", None).contains("must begin with ALL"));
    }

    #[test]
    fn a_file_of_programs_gives_each_rank_its_command() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let with = |flags: &str, text: &str| {
            std::fs::write(&file, text).unwrap();
            rewritten(&format!("{flags}--multi-prog {}", file.path().display()), None)
        };
        assert_eq!(
            with("-n6 ", "\u{feff}# coupled\r\n0,4 io %t %o\r\n1-2 air\r\n* sea\r\n"),
            "-n1 io 0 0 : -n2 air : -n1 sea : -n1 io 4 1 : -n1 sea"
        );
        assert_eq!(with("", "0-2 air\n3 sea"), "-n3 air : -n1 sea");
        assert!(with("-n5 ", "0-2 air\n3 sea").ends_with("no program for rank 4"));
        assert!(with("-n3 ", "0-2 air\n3 sea").ends_with("more than 3 ranks"));
        assert!(with("", "0-2 air\n2 sea").ends_with("line 2 repeats rank 2"));
        assert!(with("", "0-4000000000 air").contains("line 1: \"0-4000000000\" is not a rank"));
    }
}
