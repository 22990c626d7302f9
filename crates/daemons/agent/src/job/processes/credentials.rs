//! Finds the ranks whose copies would have other rights than they have. A copy gets its keeper's.

use std::fs;

use causeway_keeper::children_of;
use causeway_watch::ProcessStatus;
use causeway_watch::container::{have_different, monitored};

/// Says how some thread at or below `top` differs from that process's parent, which is its keeper or restorer.
pub fn obstacle(top: u32) -> Option<String> {
    let parent = ProcessStatus::read(top).ok()?.number("PPid")?;
    let (top, given) = (monitored(top).unwrap_or(top), ProcessStatus::read(parent).ok()?);
    let (sets, mut pending) = (inherited_sets(top, parent), vec![top]);
    while let Some(process) = pending.pop() {
        let entries = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
        let threads = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let statuses = threads.filter_map(|thread| ProcessStatus::read(thread).ok());
        let mut living = statuses.filter(|status| !status.is_in_state(&['Z', 'X']));
        if let Some(what) = living.find_map(|own| difference(&own, &given, sets)) {
            return Some(format!(
                "it has {what} than its agent, whose rights a copy would get; start the agents with the rank's"
            ));
        }
        pending.extend(children_of(process));
    }
    None
}

/// The sets of capabilities in which a copy would have what its parent has.
fn inherited_sets(process: u32, parent: u32) -> &'static [&'static str] {
    let read = |name| fs::read_to_string(format!("/proc/{process}/{name}")).unwrap_or_default();
    let has_own_users = have_different("user", [process, parent]);
    // Only root's outlast an `exec`, and those in a user namespace that was made for a rank are merely lent.
    let is_root = match has_own_users {
        true => read("uid_map").split_whitespace().next() == Some("0"),
        false => {
            rustix::process::geteuid().is_root()
                && !have_different("user", [process, std::process::id()])
        }
    };
    let gains_none =
        || ProcessStatus::read(process).is_ok_and(|it| it.number("NoNewPrivs") == Some(1));
    match is_root {
        true => &["CapBnd", "CapPrm", "CapEff"],
        // A runtime empties the bounding set, which then bounds nothing.
        false if has_own_users && gains_none() => &[],
        false => &["CapBnd"],
    }
}

fn difference(own: &ProcessStatus, given: &ProcessStatus, sets: &[&str]) -> Option<&'static str> {
    let ids = [("Uid", "another user"), ("Gid", "another group"), ("Groups", "other groups")];
    let other = ids.into_iter().find(|(name, _)| own.field(name) != given.field(name));
    let lacks = |name: &&str| {
        let set = |status: &ProcessStatus| u64::from_str_radix(status.field(name)?, 16).ok();
        set(given).zip(set(own)).is_some_and(|(given, own)| given & !own != 0)
    };
    other.map(|(_, what)| what).or(sets.iter().any(lacks).then_some("fewer capabilities"))
}
