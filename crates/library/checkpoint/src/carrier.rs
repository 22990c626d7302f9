//! What the program that carries an image must know.

use std::ffi::OsString;
use std::ops::Range;
use std::time::Duration;

use crate::SystemVUse;
pub use crate::descriptors::{SPARE_BYTES_MAX, SPARES_BYTES_MAX, lasting_inode};
pub use crate::directory::UNIQUE_PREFIX;
pub use crate::dump::is_written;
pub use crate::freeze::Purpose;
pub use crate::mappings::{SHIPPED_DIRECTORY, parse_segment};
pub use crate::replaced::is_on_overlay;
pub use crate::segments::exchange::{ASK, OFFER, receive_descriptor, send_descriptor};
pub use crate::segments::holdings::{is_deleted_file, is_segment};
pub use crate::shared::clocks::Clocks;
pub use crate::shared::image::{
    ABANDONED, ACCEPTED, HOLDINGS, INVENTORY, KEEPER_NAME, READY, REFUSAL, ROLLBACK_VARIABLE, SPARE,
};
use crate::shared::image::{HOSTS_SYSTEM_V, OWN_SYSTEM_V};
pub use crate::shared::provisional::{may_be_one_file, provisional_number};
pub use crate::shared::sys::{PAGE, SignalInfo};
pub use crate::verdict::{LIBRARY_THREAD_NAME, children, rank_pid, release, restored_root};

/// A static executable that reads an image from descriptor 3 and becomes that process.
pub static RESTORER: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/restorer"));

/// The value of [`ROLLBACK_VARIABLE`], if the names of the files with these inode numbers have gone to copies.
pub fn rollback_value(replaced: &[u64]) -> String {
    let listed: String = replaced.iter().map(|&inode| format!("{:x},", inode as u32)).collect();
    let listed = format!(",{listed}");
    // The agent has checked all but the served files anyway.
    if listed.len() < crate::shared::image::COPIED_BYTES_MAX { listed } else { "*".into() }
}

/// Whether this node lets a process trace its threads, without which none can be stopped.
pub fn allows_tracing() -> bool {
    crate::tracer::check().is_ok()
}

/// With this argument the restorer exits with status zero if [`Mode::Namespaces`] works here.
pub const PROBE_ARGUMENT: &str = "probe";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The process keeps its pid, its thread ids and its monotonic clock.
    Namespaces,
    /// For nodes that forbid user namespaces.
    Plain,
}

/// When an image was made, as its target reckons.
#[derive(Clone, Copy, Debug, Default)]
pub struct Taken {
    /// By the clocks of the restorer's parent.
    pub at: Clocks,
    /// How long ago that is.
    pub age: Duration,
}

/// The restorer's arguments. The new copy gets the value of `greeting_variable`, and maps the second
/// path of each replacement where the image names the first. Any other mapped file must be the very
/// file that the source had, and not a copy. Its clocks go on from where they stood when the image was `taken`.
pub fn restorer_arguments(
    (mode, system_v): (Mode, SystemVUse),
    greeting_variable: &str,
    taken: Taken,
    replacements: impl IntoIterator<Item = (OsString, OsString)>,
) -> Vec<OsString> {
    let mode = match (mode, system_v) {
        (Mode::Plain, _) => "plain",
        (_, SystemVUse::None) => "namespaces",
        (_, SystemVUse::Own) => OWN_SYSTEM_V,
        (_, SystemVUse::Hosts) => HOSTS_SYSTEM_V,
    };
    let pairs = replacements.into_iter().flat_map(<[OsString; 2]>::from);
    let age = taken.age.as_nanos().to_string();
    let [monotonic, boottime] = taken.at.0.map(|reading| reading.to_string());
    [mode, greeting_variable, &age, &monotonic, &boottime]
        .map(OsString::from)
        .into_iter()
        .chain(pairs)
        .collect()
}

/// Whether a restorer with these arguments must be started in an IPC namespace.
pub fn needs_ipc_namespace(arguments: &[OsString]) -> bool {
    arguments.first().is_some_and(|mode| mode == OWN_SYSTEM_V || mode == HOSTS_SYSTEM_V)
}

/// The addresses in a line of /proc/*/maps, if they are private and writable.
pub fn writable_range(line: &[u8]) -> Option<Range<usize>> {
    let (span, flags, ..) = crate::shared::image::parse_maps_line(line)?;
    matches!(flags, [b'r', b'w', _, b'p']).then(|| span.range())
}
