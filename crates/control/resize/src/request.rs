//! What a resize is asked for, as the command line spells it.

use std::time::Duration;

use causeway_membership::BoundsChange;
use causeway_placement::{Leaver, RANKS_MAX, Relocation, Share};

use crate::BoundOptions;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one")]
pub enum Command {
    /// Offer nodes to a job, or to several (a,b,c), until `shrink`, and move ranks there as far as that helps
    Grow(Grow),
    /// Move a job's ranks off nodes, and release those nodes
    Shrink {
        #[command(flatten)]
        options: Options,
        /// All of a domain's nodes, or that many of those in use, or one node
        #[arg(required = true, value_name = "DOMAIN[:NODES]|NODE")]
        nodes: Vec<Share>,
        /// Leave the nodes running, although the cluster file has a command that stops them
        #[arg(long)]
        no_stop: bool,
        /// Give up domains that are gone or cannot be emptied in time, and go back to home's snapshot
        #[arg(long)]
        abandon: bool,
    },
    /// Move exactly these ranks
    Move {
        #[command(flatten)]
        options: Options,
        /// Such as 8-15:east, or 0,2:east-1 for one node
        #[arg(required = true, value_name = "RANKS:DOMAIN")]
        moves: Vec<Relocation>,
    },
    /// Add ranks to an elastic job
    #[command(mut_args(hide_if_for_moves))]
    Join {
        #[command(flatten)]
        options: Options,
        #[arg(required = true, value_name = "DOMAIN:RANKS")]
        ranks: Vec<Share>,
    },
    /// Remove ranks from an elastic job
    #[command(mut_args(hide_if_for_moves))]
    Leave {
        #[command(flatten)]
        options: Options,
        /// A domain's ranks (east), its last few (east:4), or these ranks (8-15)
        #[arg(required = true, value_name = "DOMAIN|RANKS")]
        leavers: Vec<Leaver>,
    },
}

#[derive(Clone, Default, clap::Args)]
pub struct Grow {
    #[command(flatten)]
    pub(crate) options: Options,
    /// All of a domain's nodes, or that many more of them, or one node
    #[arg(required = true, value_name = "DOMAIN[:NODES]|NODE")]
    pub(crate) nodes: Vec<Share>,
    /// Spread the ranks evenly over all the nodes, whether or not that helps
    #[arg(long)]
    pub(crate) spread: bool,
    /// Wait this long for nodes that are starting, and go on with those that came [default: only for
    /// those that it starts itself, as the cluster file says]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub(crate) wait: Option<Duration>,
    /// How long the burst will last, in seconds or as 90m or 2h. The plan gives the most steps in that time [default: as --until, or 4h]
    #[arg(long = "for", value_name = "DURATION", value_parser = duration)]
    pub(crate) burst: Option<Duration>,
    #[command(flatten)]
    pub(crate) bounds: BoundOptions,
    /// Keep the new placement even if the job turns out slower there [default: it goes back by itself]
    #[arg(long)]
    pub(crate) stay: bool,
    /// Keep this many of each domain's nodes idle, for the ranks of nodes that go [default: 1 for up to 16
    /// nodes and 7 for 750, unless that slows the job]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=i64::from(RANKS_MAX)))]
    pub(crate) spares: Option<u32>,
    /// Let the offer end with this command [default: it stands until `shrink`, and the job takes late and
    /// replacement nodes by itself]
    #[arg(long, conflicts_with = "spares", conflicts_with_all = BoundOptions::IDS)]
    pub(crate) once: bool,
    /// Whether it is one job's part of a `grow` of several, which leaves other jobs' nodes alone.
    #[arg(skip)]
    pub(crate) is_part: bool,
    #[arg(skip)]
    pub(crate) bounds_change: BoundsChange,
    #[arg(skip)]
    pub(crate) gathered: crate::start::Gathered,
}

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    pub(crate) job: String,
    /// Show the plan, with the stall and gain of any moves, and change nothing
    #[arg(long)]
    pub(crate) dry_run: bool,
    /// Give up if the resize is not decided this long after the command began [default: 30, and
    /// more if there is memory to move]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub(crate) deadline: Option<Duration>,
    /// Watch the job for this long before planning [default: about four of its steps, from 1 to 60]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub(crate) watch: Option<Duration>,
    /// Plan for links of this rate [default: as measured; at least 1000 if they have never been full]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) link_mbit: Option<u32>,
}

impl Grow {
    pub(crate) fn of(options: Options, nodes: Vec<Share>, burst: Option<Duration>) -> Self {
        Self { options, nodes, burst, ..Self::default() }
    }

    pub fn may_name_several_jobs(&self) -> bool {
        self.options.job.contains(',')
    }
}

impl Options {
    pub fn for_drain(job: &str, deadline: Option<Duration>, dry_run: bool) -> Self {
        Self { job: job.into(), deadline, dry_run, ..Self::default() }
    }
}

impl Command {
    pub fn stops_released_nodes(&self) -> bool {
        matches!(self, Self::Shrink { no_stop: false, options, .. } if !options.dry_run)
    }

    pub fn makes_standing_offer(&self) -> bool {
        matches!(self, Self::Grow(Grow { once: false, .. }))
    }

    pub(crate) fn options(&self) -> &Options {
        let (Self::Grow(Grow { options, .. })
        | Self::Shrink { options, .. }
        | Self::Move { options, .. }
        | Self::Join { options, .. }
        | Self::Leave { options, .. }) = self;
        options
    }

    /// The names of the places that are to take ranks.
    pub(crate) fn targets(&self) -> Vec<&str> {
        match self {
            Self::Grow(Grow { gathered: crate::start::Gathered { shares, .. }, .. })
            | Self::Join { ranks: shares, .. } => {
                shares.iter().map(|share| share.domain.as_str()).collect()
            }
            Self::Move { moves, .. } => moves.iter().map(|each| each.target.as_str()).collect(),
            Self::Shrink { .. } | Self::Leave { .. } => Vec::new(),
        }
    }

    /// Whether it names ranks by number, and so would mean others after a join or a leave.
    pub(crate) fn names_ranks(&self) -> bool {
        match self {
            Self::Move { .. } => true,
            Self::Leave { leavers, .. } => leavers.iter().any(|at| matches!(at, Leaver::Ranks(_))),
            Self::Grow(_) | Self::Shrink { .. } | Self::Join { .. } => false,
        }
    }
}

/// Nothing is watched or copied for a join or a leave.
fn hide_if_for_moves(option: clap::Arg) -> clap::Arg {
    let for_moves = ["watch", "link_mbit"].contains(&option.get_id().as_str());
    option.hide(for_moves)
}

pub(crate) fn duration(text: &str) -> Result<Duration, String> {
    let spelt = humantime::parse_duration(text).ok().filter(|time| !time.is_zero());
    spelt
        .map_or_else(|| seconds(text), Ok)
        .map_err(|cause| format!("{cause}, or a time such as 90m"))
}

pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 0.001..=1e6) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("expected a number of seconds from 0.001 to 1000000".into()),
    }
}
