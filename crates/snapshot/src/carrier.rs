//! What the program that carries an image must know.

use std::ffi::OsString;
use std::io;
use std::ops::Range;

pub use crate::dump::is_written;
pub use crate::mappings::SHIPPED_DIRECTORY;
pub use crate::shared::image::{ACCEPTED, READY, REFUSAL};
pub use crate::shared::sys::PAGE;
use crate::shared::sys::{SignalInfo, syscall};
use crate::signals::RELEASE_SIGNAL;

/// A static executable that reads an image from descriptor 3 and becomes that process.
pub static RESTORER: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/restorer"));

/// With this argument the restorer exits with status zero if [`Mode::Namespaces`] works here.
pub const PROBE_ARGUMENT: &str = "probe";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The process keeps its pid, its thread ids and its monotonic clock.
    Namespaces,
    /// For nodes that forbid user namespaces.
    Plain,
}

/// The restorer's arguments. The new copy gets the value of `greeting_variable`, and maps the second
/// path of each replacement where the image names the first.
pub fn restorer_arguments(
    mode: Mode,
    greeting_variable: &str,
    replacements: impl IntoIterator<Item = (OsString, OsString)>,
) -> Vec<OsString> {
    let mode = if mode == Mode::Namespaces { "namespaces" } else { "plain" };
    let pairs = replacements.into_iter().flat_map(<[OsString; 2]>::from);
    [mode, greeting_variable].map(OsString::from).into_iter().chain(pairs).collect()
}

/// The addresses in a line of /proc/*/maps, if they are private and writable.
pub fn writable_range(line: &[u8]) -> Option<Range<usize>> {
    let (span, flags, ..) = crate::shared::image::parse_maps_line(line)?;
    matches!(flags, [b'r', b'w', _, b'p']).then(|| span.range())
}

/// Lets a copy run, if it waits in [`freeze`](crate::freeze) with this token. `pid` is that of the
/// process or of its restorer. At any other time this does nothing.
pub fn release(pid: u32, token: u32) -> io::Result<()> {
    let info = SignalInfo::ours(RELEASE_SIGNAL, token.into());
    // SAFETY: `info` is a whole siginfo.
    let sent = unsafe { syscall!(libc::SYS_rt_sigqueueinfo, pid, RELEASE_SIGNAL, &raw const info) };
    sent.map(drop).map_err(|error| io::Error::from_raw_os_error(error.0))
}
