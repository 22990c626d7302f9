//! Makes the copies that get the names of [renewed](crate::validating::renewal) files.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_watch::Found;

use crate::base::attributes::Attributes;
use crate::base::disk::{self, Draft, Entry, explain, is_store, path_of};
use crate::base::intent_log::{IntentLog, Line, NameEvent};
use crate::base::plan::Successor;
use crate::base::record::{Key, NameId, Was};
use crate::base::store::interval::Interval;
use crate::base::store::keeping::{self, Annexes, kept_name};
use crate::restoring::old_bytes::put_back;
use crate::validating::past::Past;
use crate::validating::renewal::{OTHER_OWNER, Renewal, refusal};
use crate::validating::retrieval::Retrievals;

/// Records in the `last` interval that these files lose their names, as if the job had replaced them.
pub fn record(renewals: &[Renewal], past: &mut Past, last: &Interval) -> io::Result<()> {
    let mut lines = Vec::new();
    for renewal in renewals.iter().filter(|it| !it.names.is_empty()) {
        let kept = keep_original(renewal, past, last)?;
        past.kept.insert(renewal.id, kept);
        for name in &renewal.names {
            let was = Was::File { id: renewal.id, links: None };
            last.offer(Key::Name(NameId::of(name)), was, name)?;
            past.names.insert(name.clone(), was);
            lines.push(Line::Name(NameId::of(name), NameEvent::Changed));
        }
    }
    if lines.is_empty() {
        Ok(())
    } else {
        IntentLog::save(last, past.account.trust, lines.into_iter())
    }
}

/// Makes the copy, beside the link by which the `last` interval keeps the file. No name of the job's changes.
pub fn make_copy(
    renewal: &Renewal,
    past: &Past,
    last: &Interval,
    retrievals: &Retrievals,
) -> io::Result<Option<Successor>> {
    let (source, directory) = match retrievals.source(renewal.id) {
        Some(source) => {
            let mount = |path: &Path| Found::at(path.into()).map(|it| it.stat.stx_mnt_id);
            let beside = disk::parent(&renewal.name);
            let is_near = renewal.id.volume == 0 && mount(beside)? == mount(&last.directory)?;
            (source, if is_near { last.directory.clone() } else { beside.into() })
        }
        None => {
            let kept =
                keep_original(renewal, past, last).map_err(explain("keep", &renewal.name))?;
            (kept.clone(), disk::parent(&kept).into())
        }
    };
    match draft_copy(renewal, past, &source, &directory).map_err(explain("copy", &renewal.name))? {
        None if renewal.is_required => Err(refusal(&renewal.name, OTHER_OWNER)),
        None => Ok(None),
        Some(copy) => {
            let inode = copy.file().metadata()?.ino();
            // A kept file's name is left out of its link count.
            let path = match directory.iter().any(is_store) {
                true => directory.join(kept_name(inode)),
                false => directory.join(last.store().hidden_name(inode)),
            };
            copy.publish(&path)?;
            Successor::at(&path).map(Some)
        }
    }
}

fn keep_original(renewal: &Renewal, past: &Past, last: &Interval) -> io::Result<PathBuf> {
    let Some(name) = renewal.names.first() else { return Ok(past.kept[&renewal.id].clone()) };
    keeping::keep(last, &Entry::reach(name)?.path, name, renewal.id)?;
    Annexes::of(&last.store())?
        .find(last, renewal.id)?
        .ok_or(io::ErrorKind::PermissionDenied.into())
}

/// Nothing, if it cannot have the file's owner and group.
fn draft_copy(
    renewal: &Renewal,
    past: &Past,
    source: &Path,
    directory: &Path,
) -> io::Result<Option<Draft>> {
    let old = past.files.get(&renewal.id);
    let length = old.map_or(u64::MAX, |old| if old.whole.is_some() { 0 } else { old.shape.size });
    let (copy, file) = (Draft::of(source, 0..length, directory)?, source.metadata()?);
    let path = path_of(copy.file());
    Attributes::of(source)?.restore(&path)?;
    if copy.file().metadata().map(|it| (it.uid(), it.gid()))? != (file.uid(), file.gid()) {
        return Ok(None);
    }
    match old {
        Some(_) => put_back(past, renewal.id, &path, || Ok(()))?,
        None => copy.file().set_modified(file.modified()?)?,
    }
    copy.file().sync_all().map(|()| Some(copy))
}
