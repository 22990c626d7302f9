//! The names by which a keeper, a mount and an agent know the library's own threads.

use std::ffi::CStr;

/// What one of the library's threads is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A rank's background thread, while the rank runs.
    Background,
    /// The same thread, while the rank is stopped.
    Frozen,
    /// The same thread, while it lists the rank's files for a snapshot. A mount answers it from whatever it last knew,
    /// and the agent checks those answers later.
    Saving,
    /// The thread that copies a rank's wrapper or child for a snapshot. A mount answers it in the same way.
    SavingRelative,
}

impl Role {
    pub const OF_RANK: [Self; 3] = [Self::Background, Self::Frozen, Self::Saving];

    pub const fn name(self) -> &'static CStr {
        match self {
            Self::Background => c"causeway",
            Self::Frozen => c"causeway-frozen",
            Self::Saving => c"causeway-saving",
            Self::SavingRelative => c"causeway-helper",
        }
    }

    /// Nothing for one of the program's threads, or one that has ended.
    pub fn of(thread: u32) -> Option<Self> {
        let name = std::fs::read(format!("/proc/{thread}/comm")).ok()?;
        let mut all = Self::OF_RANK.into_iter().chain([Self::SavingRelative]);
        all.find(|role| role.name().to_bytes() == name.trim_ascii_end())
    }

    pub fn is_saving(self) -> bool {
        matches!(self, Self::Saving | Self::SavingRelative)
    }

    /// Gives the calling thread this role. It needs no heap.
    pub fn assume(self) {
        let _ = rustix::thread::set_name(self.name());
    }
}
