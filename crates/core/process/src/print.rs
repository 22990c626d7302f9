//! Printing that cannot end the work. The standard macros panic when a pipe is closed or a disk is
//! full, so these take their names in a crate that imports them with `#[macro_use]`.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();

#[macro_export]
macro_rules! print {
    ($($words:tt)*) => { $crate::print::to_output(format_args!($($words)*)) };
}

#[macro_export]
macro_rules! println {
    () => { $crate::print!("\n") };
    ($($words:tt)*) => { $crate::print!("{}\n", format_args!($($words)*)) };
}

#[macro_export]
macro_rules! eprint {
    ($($words:tt)*) => { $crate::print::to_errors(format_args!($($words)*)) };
}

#[macro_export]
macro_rules! eprintln {
    () => { $crate::eprint!("\n") };
    ($($words:tt)*) => { $crate::eprint!("{}\n", format_args!($($words)*)) };
}

pub fn to_output(words: Arguments) {
    if let Err(error) = io::stdout().write_fmt(words) {
        FIRST_FAILURE.set(error).ok();
    }
}

pub fn to_errors(words: Arguments) {
    io::stderr().write_all(words.to_string().as_bytes()).ok();
}

/// Why some of the output is missing, unless its reader has left, as `head` does.
pub fn failure() -> Option<&'static io::Error> {
    FIRST_FAILURE.get().filter(|error| error.kind() != ErrorKind::BrokenPipe)
}
