//! A record about a path, as the text of a symbolic link. One call makes that whole, and a file server has it on
//! its disk before it answers.

use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use causeway_wire::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::disk;

/// The longest symbolic link that XFS takes, which is the least among the usual file systems.
const LINK_BYTES_MAX: usize = 1023;

/// Fails if the place is taken.
pub fn write(place: &Path, record: &impl Serialize, about: &Path) -> io::Result<()> {
    let text =
        [hex::encode(codec::encode(record)).as_bytes(), about.as_os_str().as_bytes()].concat();
    if text.len() <= LINK_BYTES_MAX {
        return std::os::unix::fs::symlink(OsStr::from_bytes(&text), place);
    }
    let mut file = tempfile::NamedTempFile::new_in(disk::parent(place))?;
    file.write_all(&text)?;
    file.as_file().sync_data()?;
    std::fs::hard_link(file.path(), place)
}

/// A record, and the path that it is about.
pub fn read<T: DeserializeOwned>(place: &Path) -> io::Result<(T, PathBuf)> {
    let mut text = match place.read_link() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => std::fs::read(place)?,
        link => link?.into_os_string().into_vec(),
    };
    let about = text.split_off(text.iter().position(|&byte| byte == b'/').unwrap_or(0));
    let record = codec::decode(&hex::decode(text).map_err(io::Error::other)?)?;
    Ok((record, OsString::from_vec(about).into()))
}
