//! A registrar's disk, which outlives the registrar and can fail it.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

#[derive(Clone, Default)]
pub struct Disk(pub Rc<RefCell<Platter>>);

#[derive(Default)]
pub struct Platter {
    pub bytes: Vec<u8>,
    /// An earlier copy of `bytes`.
    pub backup: Vec<u8>,
    /// Writes fail and leave half of themselves, as a full disk or a power loss before the sync does.
    pub is_failing: bool,
}

impl causeway_registrar::Disk for Disk {
    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        Ok(Some(self.0.borrow().bytes.clone()).filter(|bytes| !bytes.is_empty()))
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        if platter.is_failing {
            platter.bytes.extend(&bytes[..bytes.len() / 2]);
            return Err(io::ErrorKind::StorageFull.into());
        }
        platter.bytes.extend(bytes);
        Ok(())
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        if platter.is_failing {
            return Err(io::ErrorKind::StorageFull.into());
        }
        platter.bytes = bytes.to_vec();
        Ok(())
    }

    fn reopen(&mut self, length: usize) -> io::Result<()> {
        self.0.borrow_mut().bytes.truncate(length);
        Ok(())
    }

    fn reserve(&mut self) -> io::Result<()> {
        if self.0.borrow().is_failing { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
