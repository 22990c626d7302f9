//! What the kernel's pages of a mapped file held, from which a program's stores can be told.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::protocol::Stores;

/// What the kernel's pages of one file held when they were last read or written. It lies on the node's
/// disk, since a mapping may be larger than memory.
pub struct Twin(File);

impl Twin {
    pub fn new(directory: &Path) -> io::Result<Self> {
        tempfile::tempfile_in(directory).map(Self)
    }

    /// The kernel fills what a read lacks of its `length` with zeros.
    pub fn record(&self, offset: u64, bytes: &[u8], length: usize) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)?;
        self.0.write_all_at(&vec![0; length - bytes.len()], offset + bytes.len() as u64)
    }

    /// Takes the new bytes, and gives what has changed.
    pub fn update(&self, offset: u64, new: &[u8]) -> io::Result<Stores> {
        let mut old = vec![0; new.len()];
        self.0.read_exact_at(&mut old, offset)?;
        self.0.write_all_at(new, offset)?;
        Ok(Stores::between(&old, new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_differ_from_the_last_read_or_write_are_changed() {
        let twin = Twin::new(&std::env::temp_dir()).unwrap();
        twin.record(100, b"abcd", 6).unwrap();
        assert_eq!(twin.update(100, b"XYcd\0Z").unwrap().runs, [0..2, 5..6]);
        assert_eq!(twin.update(100, b"aYcD\0Z").unwrap().runs, [0..1, 3..4]);
    }
}
