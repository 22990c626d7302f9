//! An agent's record of its ranks' claims. It outlives the agent, goes into each image's note, and is what a new
//! console builds its table from. It need not outlive the node, and so is never synced.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use causeway_access::{Claimant, Claims, TemporaryName};
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::Footprint;

/// The folders of the processes whose claims hold, and of those that are being restored.
const HELD: &str = "held";
const ARRIVING: &str = "arriving";

/// A process's file is a series of these.
#[derive(Serialize, Deserialize)]
struct Change {
    released: Vec<TemporaryName>,
    granted: Claims,
}

#[derive(Clone)]
pub struct ClaimLog(pub PathBuf);

impl ClaimLog {
    pub fn append(
        &self,
        claimant: Claimant,
        released: Vec<TemporaryName>,
        granted: Claims,
    ) -> io::Result<()> {
        let mut file =
            File::options().create(true).append(true).open(self.make(HELD, claimant)?)?;
        let length = file.metadata()?.len();
        // A full disk must not leave half a change before the next.
        file.write_all(&codec::frame(&Change { released, granted }))
            .inspect_err(|_| _ = file.set_len(length))
    }

    pub fn read(&self, claimant: Claimant) -> io::Result<Claims> {
        let (bytes, mut claims) = (read_any(&self.path(HELD, claimant))?, Claims::default());
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let Change { released, granted } = codec::read(&mut rest)?;
            released.iter().for_each(|name| claims.remove(name));
            claims.extend(granted);
        }
        Ok(claims)
    }

    /// Reads a process's claims, and rewrites its file to hold no more than those.
    pub fn compact(&self, claimant: Claimant) -> io::Result<Claims> {
        let (granted, path) = (self.read(claimant)?, self.path(HELD, claimant));
        if path.exists() {
            replace(
                &path,
                &codec::frame(&Change { released: Vec::new(), granted: granted.clone() }),
            )?;
        }
        Ok(granted)
    }

    pub fn claimants(&self) -> Vec<Claimant> {
        self.list(HELD)
    }

    pub fn expect(&self, claimant: Claimant, footprint: &Footprint) -> io::Result<()> {
        replace(&self.make(ARRIVING, claimant)?, &codec::encode(footprint))
    }

    pub fn expected(&self) -> Vec<Claimant> {
        self.list(ARRIVING)
    }

    pub fn footprint(&self, claimant: Claimant) -> io::Result<Footprint> {
        codec::decode(&fs::read(self.path(ARRIVING, claimant))?)
    }

    pub fn stop_expecting(&self, claimant: Claimant) -> io::Result<()> {
        fs::remove_file(self.path(ARRIVING, claimant))
    }

    pub fn discard(&self) {
        let _ = fs::remove_dir_all(&self.0);
    }

    fn path(&self, folder: &str, Claimant { member, made_by }: Claimant) -> PathBuf {
        self.0.join(folder).join(format!("{member}-{made_by}"))
    }

    fn make(&self, folder: &str, claimant: Claimant) -> io::Result<PathBuf> {
        fs::create_dir_all(self.0.join(folder)).map(|()| self.path(folder, claimant))
    }

    fn list(&self, folder: &str) -> Vec<Claimant> {
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (member, made_by) = name.to_str()?.split_once('-')?;
            Some(Claimant { member: member.parse().ok()?, made_by: made_by.parse().ok()? })
        };
        self.0.join(folder).read_dir().into_iter().flatten().flatten().filter_map(parse).collect()
    }
}

fn read_any(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| {
        if error.kind() == ErrorKind::NotFound { Ok(Vec::new()) } else { Err(error) }
    })
}

pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    draft.write_all(bytes)?;
    Ok(draft.persist(path).map(drop)?)
}
