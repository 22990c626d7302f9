//! The names that a program gives its communicators, datatypes and windows.

use std::sync::Mutex;

use crate::handle::locked;

#[derive(Default)]
pub struct Name(Mutex<Vec<u8>>);

impl Name {
    /// `MPI_MAX_OBJECT_NAME`, which counts the terminator.
    pub const BYTES: usize = 128;

    pub fn get(&self) -> Vec<u8> {
        locked(&self.0).clone()
    }

    /// What is too long is cut off. Trailing spaces do not count, so that C and Fortran agree.
    pub fn set(&self, text: impl AsRef<[u8]>) {
        let text = text.as_ref();
        *locked(&self.0) = text[..text.len().min(Self::BYTES - 1)].trim_ascii_end().to_vec();
    }
}
