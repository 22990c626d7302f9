//! Text without a heap.

use core::ffi::CStr;
use core::fmt;

/// Up to `N - 1` bytes, always followed by a zero. What does not fit is dropped.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Text<const N: usize> {
    length: usize,
    bytes: [u8; N],
}

/// Holds any path that the kernel accepts.
pub type PathText = Text<4096>;

impl<const N: usize> Text<N> {
    pub const EMPTY: Self = Self { length: 0, bytes: [0; N] };

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut text = Self::EMPTY;
        text.push(bytes);
        text
    }

    pub fn format(arguments: fmt::Arguments) -> Self {
        let mut text = Self::EMPTY;
        // Writing to a `Text` cannot fail.
        let _ = fmt::write(&mut text, arguments);
        text
    }

    pub fn push(&mut self, bytes: &[u8]) {
        let count = bytes.len().min(N - 1 - self.length);
        self.bytes[self.length..][..count].copy_from_slice(&bytes[..count]);
        self.length += count;
    }

    pub fn set(&mut self, bytes: &[u8]) {
        self.bytes[..core::mem::take(&mut self.length)].fill(0);
        self.push(bytes);
    }

    /// Lets `write` use all of its room, in place, and say the new length. If that fails, the text is empty.
    pub fn rewrite<E>(
        &mut self,
        write: impl FnOnce(&mut [u8]) -> Result<usize, E>,
    ) -> Result<(), E> {
        let written = write(&mut self.bytes[..N - 1]);
        self.length = *written.as_ref().unwrap_or(&0);
        self.bytes[self.length..].fill(0);
        written.map(drop)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    pub fn as_c_str(&self) -> &CStr {
        CStr::from_bytes_until_nul(&self.bytes).unwrap_or_default()
    }
}

impl<const N: usize> fmt::Write for Text<N> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.push(text.as_bytes());
        Ok(())
    }
}

impl<const N: usize> fmt::Display for Text<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Lossy(self.bytes()).fmt(f)
    }
}

impl<const N: usize> fmt::Debug for Text<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Shows a user's bytes on one line, with nothing that a terminal would obey.
pub struct Lossy<'a>(pub &'a [u8]);

impl fmt::Display for Lossy<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            let invalid = chunk.invalid().iter().map(|_| '?');
            for character in chunk.valid().chars().chain(invalid) {
                fmt::Write::write_char(f, if character.is_control() { '?' } else { character })?;
            }
        }
        Ok(())
    }
}

/// Why a process cannot be copied or rebuilt, as a clause for the user.
pub type Failure = Text<360>;

macro_rules! failure {
    ($($arguments:tt)*) => {
        $crate::shared::text::Failure::format(format_args!($($arguments)*))
    };
}
pub(crate) use failure;

/// Reads digits and nothing else.
pub fn number(digits: &[u8], radix: u32) -> Option<u64> {
    u64::from_str_radix(core::str::from_utf8(digits).ok()?, radix).ok()
}

pub fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}
