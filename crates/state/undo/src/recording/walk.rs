//! Follows a call's path as the kernel will, and finds the question that it asks of each name.

use std::path::{Component, Path, PathBuf};

use causeway_access::Question;
use causeway_watch::{AccessMode, CallKind, Found, Intent, Naming, nfs};
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags};
use rustix::io::Errno;

use crate::base::disk;

/// Linux follows no more in one path.
const LINKS_MAX: usize = 40;

pub struct Step {
    /// It has no link before its last part.
    pub name: PathBuf,
    /// As this host's cache has it.
    pub found: Option<Found>,
    pub question: Question,
}

pub fn walk(naming: &Naming) -> Vec<Step> {
    let reads = naming.kind == CallKind::Open && naming.access != Some(AccessMode::WriteOnly);
    let question = match naming.intent {
        Intent::Look | Intent::Change | Intent::MakeOrChange if reads => Question::Contents,
        // Once a file has lost its name, its time of change no longer shows another process's write.
        Intent::Look | Intent::Remove | Intent::RenameTo(_) | Intent::RenameToFree(_) => {
            Question::Status
        }
        _ => Question::Kind,
    };
    let mut steps = Vec::from_iter(of_descriptor(naming));
    // A call that makes a file leaves a record that the name was free. One that opens or makes it is not told which.
    let is_told = |last: Option<&Found>| match naming.intent {
        Intent::Make => last.is_some(),
        Intent::MakeOrChange | Intent::Overwrite => reads && last.is_some(),
        _ => true,
    };
    follow(&naming.path, naming.follows, question, is_told, &mut steps);
    match &naming.intent {
        Intent::RenameTo(to) => follow(to, false, Question::Kind, |_| false, &mut steps),
        Intent::RenameToFree(to) | Intent::LinkAs(to) | Intent::ExchangeWith(to) => {
            follow(to, false, Question::Kind, |_| true, &mut steps)
        }
        _ => {}
    }
    // Such a name goes with the last process that has its file open.
    steps.retain(|step| !nfs::is_hidden_name(step.name.as_os_str().as_encoded_bytes()));
    steps
}

/// `fstat` asks about the name that its file has now.
fn of_descriptor(naming: &Naming) -> Option<Step> {
    naming.asks_about_descriptor().then_some(())?;
    let name = start(&naming.path)?.0;
    let stat =
        rustix::fs::statx(CWD, &name, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BASIC_STATS).ok()?;
    Some(Step { found: Some(Found { path: name.clone(), stat }), name, question: Question::Status })
}

/// Splits off the link in `/proc` that stands for a working directory or a descriptor.
fn start(path: &Path) -> Option<(PathBuf, &Path)> {
    let mut parts = path.iter();
    let (_, top, _, kind) = (parts.next(), parts.next(), parts.next(), parts.next());
    let length = match top.and_then(|it| it.to_str()).zip(kind.and_then(|it| it.to_str())) {
        Some(("proc", "cwd")) => 4,
        Some(("proc", "fd")) => 5,
        _ => return Some(("/".into(), path)),
    };
    let link = PathBuf::from_iter(path.iter().take(length));
    let base = link.read_link().ok().filter(|base| base.is_absolute())?;
    Some((causeway_watch::container::name_outside(&link, base), path.strip_prefix(link).ok()?))
}

/// The job learns its directory's mode, and that a name is out of its reach. The second shows a new group or access
/// list too, but would not hold in a directory that the job may have closed itself.
fn refusal(name: PathBuf) -> impl Iterator<Item = Step> {
    let directory = Found::at(disk::parent(&name).into()).ok();
    let is_others = directory.as_ref().is_some_and(|it| !it.is_own());
    let mode = directory.map(|it| Step {
        name: it.path.clone(),
        found: Some(it),
        question: Question::Status,
    });
    mode.into_iter().chain(is_others.then_some(Step {
        name,
        found: None,
        question: Question::Kind,
    }))
}

fn follow(
    path: &Path,
    follows: bool,
    question: Question,
    is_told: impl Fn(Option<&Found>) -> bool,
    steps: &mut Vec<Step>,
) {
    let Some((mut name, rest)) = start(path) else { return };
    let parts = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut left, mut links) = (parts(rest), 0);
    while let Some(part) = left.pop() {
        let Some(Component::Normal(_)) = part.components().next() else {
            match part.to_str() {
                Some("/") => name = part,
                Some("..") => _ = name.pop(),
                _ => {}
            }
            continue;
        };
        name.push(part);
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT;
        let found = match rustix::fs::statx(CWD, &name, flags, StatxFlags::BASIC_STATS) {
            Ok(stat) => Some(Found { path: name.clone(), stat }),
            Err(Errno::NOENT) => None,
            Err(Errno::ACCESS) => return steps.extend(refusal(name)),
            Err(_) => return,
        };
        let (kind, is_last) = (found.as_ref().map(Found::kind), left.is_empty());
        let turns = kind == Some(FileType::Symlink) && (follows || !is_last);
        if turns || !is_last {
            steps.push(Step { name: name.clone(), found, question: Question::Kind });
        } else if is_told(found.as_ref()) {
            steps.push(Step { name: name.clone(), found, question });
        }
        if turns {
            links += 1;
            let Some(text) = name.read_link().ok().filter(|_| links <= LINKS_MAX) else { return };
            name.pop();
            left.extend(parts(&text));
        } else if kind != Some(FileType::Directory) {
            return;
        }
    }
}
