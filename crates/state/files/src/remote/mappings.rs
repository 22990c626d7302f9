//! Shared mappings. The kernel writes their pages back whole, with other nodes' bytes as they once were.
//!
//! So each page that the kernel reads has a *twin*, as in TreadMarks (Keleher et al., 1994), and only
//! the bytes that differ from it go home.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use fuser::INodeNo;

use super::caller;
use super::volume::{State, Volume};
use crate::protocol::{Answer, Handle, Outcome};

/// What the kernel's pages of one file held when they were last read or written. It lies on the node's
/// disk, since a mapping may be larger than memory.
pub struct Twin(File);

impl Twin {
    pub fn new(directory: &Path) -> io::Result<Self> {
        tempfile::tempfile_in(directory).map(Self)
    }

    /// The kernel fills what a read lacks of its `length` with zeros.
    fn record(&self, offset: u64, bytes: &[u8], length: usize) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)?;
        self.0.write_all_at(&vec![0; length - bytes.len()], offset + bytes.len() as u64)
    }

    /// Takes the new bytes, and gives the runs of them that have changed.
    pub fn update(&self, offset: u64, new: &[u8]) -> io::Result<Vec<Range<u32>>> {
        let mut old = vec![0; new.len()];
        self.0.read_exact_at(&mut old, offset)?;
        self.0.write_all_at(new, offset)?;
        let mut runs: Vec<Range<u32>> = Vec::new();
        for (at, _) in (0..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new) {
            match runs.last_mut().filter(|run| run.end == at) {
                Some(run) => run.end += 1,
                None => runs.push(at..at + 1),
            }
        }
        Ok(runs)
    }
}

impl Volume {
    /// A read for the kernel's page cache, which only mappings use.
    pub async fn read_pages(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        handle: Handle,
        offset: u64,
        length: u32,
    ) -> Outcome {
        self.examine_mapping(thread, number, handle).await;
        // The pages are for every rank of the node.
        let answer =
            self.read(self.session.fence.horizon(None), number, handle, offset, length).await?;
        let mut state = self.state();
        let is_writable = state.is_open_for_writing(number);
        self.count_mappings(&mut state);
        if let Answer::Bytes(bytes) = &answer
            && is_writable
        {
            let twin = &mut state.inodes.get(number).twin;
            let twin = match twin {
                Some(twin) => twin,
                None => twin.insert(Twin::new(&self.spill_directory).map_err(|_| libc::ENOMEM)?),
            };
            twin.record(offset, bytes, length as usize).map_err(|_| libc::ENOMEM)?;
        }
        Ok(answer)
    }

    /// Finds out whether a handle's pages are for a shared mapping. A library's are not.
    async fn examine_mapping(&self, thread: u32, number: INodeNo, handle: Handle) {
        let is_known = |file: &super::volume::OpenFile| file.has_private_mapping;
        if self.state().files.get(&handle).is_none_or(is_known)
            || self.state().mapped.contains(&number)
        {
            return;
        }
        let is_shared = caller::maps_shared(thread, number.0).await;
        let mut state = self.state();
        let Some(file) = state.files.get_mut(&handle) else { return };
        // One that can write may yet be mapped again, and its stores must not be missed.
        file.has_private_mapping = !is_shared && !file.is_writable;
        if is_shared && state.mapped.insert(number) {
            self.count_mappings(&mut state);
        }
    }

    /// Tells the node's ranks whether their messages have mappings to refresh.
    pub fn count_mappings(&self, state: &mut State) {
        let has_any = !exposed(state).is_empty();
        if std::mem::replace(&mut state.has_exposed_mappings, has_any) != has_any {
            self.session.count_mapping_volumes(if has_any { 1 } else { -1 });
        }
    }

    pub fn refresh_mappings(&self) {
        let numbers = exposed(&mut self.state());
        numbers.into_iter().for_each(|number| self.drop_pages(number));
    }

    /// Has the kernel write back a file's changed pages, and drop the rest. It calls on the volume for that.
    pub fn drop_pages(&self, number: INodeNo) {
        // The file may have been closed and forgotten meanwhile.
        self.kernel.get().map(|kernel| kernel.inval_inode(number, 0, 0));
    }
}

/// The mapped files that this node or another may change with no word to the other.
fn exposed(state: &mut State) -> Vec<INodeNo> {
    let mut numbers: Vec<_> = state.mapped.iter().copied().collect();
    numbers.retain(|&number| {
        state.is_open_for_writing(number) || !state.inodes.get(number).leasing.covers_pages
    });
    numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_differ_from_the_last_read_or_write_are_changed() {
        let twin = Twin::new(&std::env::temp_dir()).unwrap();
        twin.record(100, b"abcd", 6).unwrap();
        assert_eq!(twin.update(100, b"XYcd\0Z").unwrap(), [0..2, 5..6]);
        assert_eq!(twin.update(100, b"aYcD\0Z").unwrap(), [0..1, 3..4]);
    }
}
