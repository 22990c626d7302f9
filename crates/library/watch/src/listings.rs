//! Lists a directory in the kernel's place, if it holds a store or has an [order](crate::order) from a rollback.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::mem::{MaybeUninit, offset_of};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, RawDir};
use rustix::io::Errno;

use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::kept::{STORE_PREFIX, Stores};
use crate::order::WholeListing;
use crate::process::ProcessStatus;

/// A listing may always be shorter than its buffer. The C library asks for 32 KiB.
const LISTING_BYTES_MAX: usize = 1 << 20;

const NAME_AT: usize = offset_of!(libc::dirent64, d_name);

#[derive(PartialEq, Eq, Hash)]
struct Reader {
    process: u32,
    descriptor: u32,
    /// It stands for the directory.
    order: PathBuf,
}

/// The ordered listings that are under way. Each is read whole at its start, since its reader may remove names as it goes.
#[derive(Default)]
pub struct Listings(HashMap<Reader, WholeListing>);

/// The answer to one call.
struct Batch {
    bytes: Vec<u8>,
    bytes_max: usize,
    hides_stores: bool,
}

impl Listings {
    /// Nothing, if the kernel's own answer is right. It is not if it `is_to_be_renumbered`.
    pub fn answer(
        &mut self,
        stores: &Stores,
        caller: &Caller,
        data: &libc::seccomp_data,
        is_to_be_renumbered: bool,
    ) -> Option<Answer> {
        (data.arch == ARCHITECTURE && i64::from(data.nr) == libc::SYS_getdents64).then_some(())?;
        let (thread, [descriptor, address, length, ..]) = (caller.thread, data.args);
        let path = thread.descriptor(descriptor);
        let (hides_stores, order) = (stores.are_in(&path), stores.find_order(&path));
        (hides_stores || order.is_some() || is_to_be_renumbered).then_some(())?;
        let mut directory = File::from(thread.duplicate(descriptor).ok()?);
        caller.hold()?;
        let start = directory.stream_position().ok()?;
        let bytes_max = (length as u32 as usize).min(LISTING_BYTES_MAX);
        let mut batch = Batch { bytes: Vec::new(), bytes_max, hides_stores };
        let filled = match order {
            Some(order) => {
                let process = ProcessStatus::read(thread.0).ok()?.number("Tgid")?;
                let reader = Reader { process, descriptor: descriptor as u32, order };
                self.go_on(reader, (stores, &path), &directory, &mut batch)
            }
            None => batch.fill_from_disk(&directory),
        };
        // The kernel will then meet the same error.
        filled.inspect_err(|_| _ = directory.seek(SeekFrom::Start(start))).ok()?;
        Some(Answer { result: batch.bytes.len() as i64, bytes: batch.bytes, address })
    }

    fn go_on(
        &mut self,
        reader: Reader,
        (stores, path): (&Stores, &Path),
        mut directory: &File,
        batch: &mut Batch,
    ) -> io::Result<()> {
        let (mut position, earlier) = (directory.stream_position()?, self.0.remove(&reader));
        let listing = if position == 0 {
            self.0.retain(|it, _| ProcessStatus::read(it.process).is_ok());
            stores.list_in_order(path)?.map(|listing| (0, listing))
        } else {
            earlier
                .and_then(|all| Some((all.0.iter().rposition(|it| it.next == position)? + 1, all)))
        };
        let Some((given, listing)) = listing else { return batch.fill_from_disk(directory) };
        for entry in &listing.0[given..] {
            match batch.push((entry.inode, entry.next), entry.kind, entry.name.as_bytes()) {
                Ok(()) => position = entry.next,
                Err(error) if batch.bytes.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        if !batch.bytes.is_empty() {
            self.0.insert(reader, listing);
        }
        directory.seek(SeekFrom::Start(position)).map(drop)
    }
}

impl Batch {
    /// It stays empty only at the directory's end.
    fn fill_from_disk(&mut self, directory: &File) -> io::Result<()> {
        let mut buffer = vec![MaybeUninit::uninit(); self.bytes_max];
        let mut entries = RawDir::new(directory, &mut buffer);
        while self.bytes.is_empty() || !entries.is_buffer_empty() {
            let Some(entry) = entries.next().transpose()? else { break };
            let numbers = (entry.ino(), entry.next_entry_cookie());
            self.push(numbers, entry.file_type(), entry.file_name().to_bytes())?;
        }
        Ok(())
    }

    /// Adds a `struct linux_dirent64`, or fails for want of room.
    fn push(&mut self, (inode, next): (u64, u64), kind: FileType, name: &[u8]) -> io::Result<()> {
        let size = (NAME_AT + name.len() + 1).next_multiple_of(8);
        let (end, bytes) = (self.bytes.len() + size, &mut self.bytes);
        if self.hides_stores && name.starts_with(STORE_PREFIX.as_bytes()) {
            return Ok(());
        } else if end > self.bytes_max {
            return Err(Errno::INVAL.into());
        }
        bytes.extend(inode.to_ne_bytes());
        bytes.extend(next.to_ne_bytes());
        bytes.extend((size as u16).to_ne_bytes());
        bytes.push(match kind {
            FileType::Unknown => libc::DT_UNKNOWN,
            kind => (kind.as_raw_mode() >> 12) as u8,
        });
        bytes.extend(name);
        bytes.resize(end, 0);
        Ok(())
    }
}
