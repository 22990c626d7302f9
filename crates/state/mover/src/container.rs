//! What the paths of a rank in a container mean to agents and the console.

use std::ffi::OsString;

use causeway_checkpoint::{Files, OpenFile, Usage};
use causeway_watch::container::Container;

use crate::Refusal;

/// A target checks these before there is a container. Mapped files keep their names, since they go by their content.
pub fn name_from_outside(files: &mut Files, container: &Container) -> Result<(), Refusal> {
    let directory = Some(&mut files.directory).filter(|path| !path.is_empty());
    for path in files.open.iter_mut().map(|file| &mut file.path).chain(directory) {
        let cause = format!("it has {} open, which only its container has", path.display());
        *path = container.outside(path.as_ref()).ok_or(Refusal(cause))?.into();
    }
    let is_elsewhere =
        |path: &&OsString| container.outside(path.as_ref()).is_some_and(|it| it != **path);
    let data = files.mapped.iter().filter(|file| !file.is_code).map(|file| &file.path);
    files.readable.extend(data.filter(is_elsewhere).cloned());
    for path in files.named.iter_mut().map(|(path, ..)| path).chain(&mut files.readable) {
        *path = container.outside(path.as_ref()).map_or(path.clone(), Into::into);
    }
    let sources = container.sources().map(|it| OpenFile { path: it.clone(), usage: Usage::Reads });
    files.open.extend(sources);
    Ok(())
}
