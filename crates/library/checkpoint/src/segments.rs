//! Segments: memory that several processes may hold, by mappings, by descriptors or by its name in /dev/shm.
//! A deleted file that one rank writes and another holds is one too.
//!
//! Each is in the image of one of them, its carrier. On the target the carrier makes it again, and the others take it from
//! there. journal/group-images.md has the design.

pub mod exchange;
pub mod holdings;
mod votes;
pub mod window;

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{Mode, OFlags};

use self::holdings::{Holding, Role};
use self::votes::Tally;
use self::window::Window;
use crate::birth::Inode;
use crate::descriptors::{Descriptors, Metadata, Room, is_served, open_as_owner, unnamed_file};
use crate::list::List;
use crate::shared::clocks::Clocks;
use crate::shared::sys::{Attempt, PAGE, syscall};
use crate::shared::text::{Failure, PathText, failure};
use crate::temporary::TemporaryFiles;
use crate::views::Views;
use crate::{procfs, system_v};

/// What /proc calls one whose old name no descriptor could show.
const NAME: &[u8] = b"/memfd:causeway-segment (deleted)";

static HAS_INHERITING_MUTEX: AtomicBool = AtomicBool::new(false);

static HAS_SHARED_MEMORY: AtomicBool = AtomicBool::new(false);

/// Reports that the process has memory in common with another rank, or is about to.
pub fn note_shared_memory() {
    HAS_SHARED_MEMORY.store(true, Ordering::SeqCst);
}

/// Whether it has ever had, as far as it has said or a stop has found.
pub fn has_shared_memory() -> bool {
    HAS_SHARED_MEMORY.load(Ordering::SeqCst)
}

/// Reports a mutex that other ranks may share, and whose owner the kernel must be able to find.
pub fn note_inheriting_mutex() {
    HAS_INHERITING_MUTEX.store(true, Ordering::SeqCst);
}

pub fn check() -> Result<(), Failure> {
    match HAS_INHERITING_MUTEX.load(Ordering::SeqCst) {
        true => Err(failure!(
            "it has made a shared mutex that inherits priorities; --ranks-per-host 1 avoids that"
        )),
        false => Ok(()),
    }
}

struct Segment {
    inode: Inode,
    role: Role,
    /// The one through which it is read, if the process carries it.
    holding: Holding,
    is_open: bool,
    cargo: Option<Cargo>,
}

enum Cargo {
    Unnamed {
        window: Window,
        name: PathText,
        metadata: Option<Metadata>,
    },
    /// It travels as the temporary file that it is.
    Named(PathText),
    SystemV(system_v::saved::Saved),
}

/// Those that a stopped process holds, in the order of their inodes, and the deleted files that other ranks hold too.
pub struct Segments(List<Segment>, List<Inode>);

/// A new copy's descriptors for the segments that the program has open, under numbers that the program does not use.
pub struct Opened(List<(Inode, Option<OwnedFd>)>);

impl Segments {
    pub fn none() -> Segments {
        Segments(List::new(), List::new())
    }

    /// Whether this deleted file travels as a segment.
    pub fn has_file(&self, file: Inode) -> bool {
        self.0.iter().any(|segment| segment.inode == file && segment.holding.is_deleted_file())
    }

    pub fn is_common_file(&self, file: Inode) -> bool {
        self.1.contains(&file)
    }

    /// Agrees with the process's company on who carries what and, if it may share anything, on when they stopped.
    pub fn divide(
        stream: RawFd,
        temporary: &mut TemporaryFiles,
    ) -> Result<(Segments, Option<Clocks>), Failure> {
        let mut holdings = holdings::list(&[stream], &[], temporary)?;
        votes::cast(&mut holdings, temporary)?;
        let roles = holdings::declare(stream, &holdings)?;
        if roles.iter().any(|role| role.sharers > 0) {
            note_shared_memory();
        }
        let tally = Tally::of(&holdings, &roles)?;
        tally.adopt_outputs(temporary)?;
        let mut all = List::new();
        holdings
            .iter()
            .zip(roles.iter())
            .filter(|(holding, _)| holding.vote().is_none())
            .try_for_each(|(&holding, &role)| all.push((holding, role)))?;
        all.sort_unstable_by_key(|(holding, role)| (holding.segment(), role.carries == 0));
        let (mut segments, mut common_files) = (List::new(), List::new());
        for held in all.chunk_by(|one, other| one.0.segment() == other.0.segment()) {
            let (holding, role) = held[0];
            let is_open = held.iter().any(|(holding, _)| holding.descriptor().is_some());
            let is_alone = role.sharers == 0 && held.len() == 1;
            if holding.is_deleted_file() {
                if role.sharers > 0 {
                    common_files.push(holding.segment())?;
                }
                if role.sharers == 0 || role.key == Role::OWN_COPY {
                    continue;
                }
            } else if let Some((_, id, is_made)) = holding.system_v() {
                if !system_v::has_declared_use() {
                    return Err(failure!(
                        "it has only just begun to use System V objects; try again"
                    ));
                } else if role.carries != 0 && !is_made {
                    return Err(failure!("it uses a System V object ({id}) that no rank has made"));
                }
            } else if role.carries == 0 {
                temporary.leave_to_carrier(holding.segment());
            } else if holding.is_mapping_by_name() {
                return Err(failure!("it maps a file in /dev/shm that cannot follow it"));
            } else if is_alone && holding.is_name() {
                continue;
            } else if is_alone && !is_open && is_mapped_elsewhere(&holding) {
                return Err(failure!("it shares memory with a process that its agent cannot see"));
            }
            segments.push(Segment {
                inode: holding.segment(),
                role,
                holding,
                is_open,
                cargo: None,
            })?;
        }
        Ok((Segments(segments, common_files), tally.stopped_at()))
    }

    /// Maps what the process carries. Call this once its own mappings have been listed.
    pub fn load(&mut self, temporary: &TemporaryFiles) -> Result<(), Failure> {
        for segment in self.0.iter_mut().filter(|segment| segment.role.carries != 0) {
            segment.cargo = Some(match segment.holding.descriptor() {
                Some(number) => Cargo::of_file(number, segment.role.sharers > 0)?,
                None if let Some((kind, id, _)) = segment.holding.system_v() => {
                    Cargo::SystemV(system_v::saved::Saved::of(kind, id)?)
                }
                None if segment.holding.is_name() => {
                    let file = temporary.lone_files().find(|file| file.inode == segment.inode);
                    Cargo::Named(PathText::from_bytes(file.expect("it is held by this name").path))
                }
                None => Cargo::Unnamed {
                    window: Window::around(&segment.holding)?,
                    name: PathText::from_bytes(NAME),
                    metadata: None,
                },
            });
        }
        Ok(())
    }

    /// The address of each page that the image is to hold.
    pub fn pages(&self) -> impl Iterator<Item = usize> {
        let windows = self.0.iter().filter_map(|segment| match &segment.cargo {
            Some(Cargo::Unnamed { window, .. }) => Some(window),
            Some(Cargo::SystemV(system_v::saved::Saved::Segment { window, .. })) => Some(window),
            _ => None,
        });
        windows.flat_map(Window::data)
    }

    /// Gives a new copy its mappings. It offers all before it asks for any, so no two copies wait for each other.
    pub fn restore(
        &self,
        stream: RawFd,
        views: &Views,
        descriptors: &Descriptors,
    ) -> Result<Opened, Failure> {
        let (_room, mut opened) = (Room::widen()?, Opened(List::new()));
        let carried = self.0.iter().filter(|segment| segment.cargo.is_some());
        for segment in carried.chain(self.0.iter().filter(|segment| segment.cargo.is_none())) {
            let file = segment.obtain(stream)?;
            views.show_segment(segment.inode, file.as_fd())?;
            if segment.is_open {
                let file = descriptors.set_aside(file.into_raw_fd())?;
                opened.0.push((segment.inode, Some(file)))?;
            }
        }
        Ok(opened)
    }

    /// Seals and modes come once the descriptors and mappings are there, since they may forbid those.
    pub fn finish(&self, opened: Opened) -> Result<(), Failure> {
        for segment in self.0.iter() {
            if let Some(Cargo::Unnamed { metadata: Some(metadata), .. }) = segment.cargo {
                metadata.apply(opened.file(segment.inode)).or_cannot("seal its shared memory")?;
            }
        }
        if self.0.iter().any(|segment| matches!(segment.cargo, Some(Cargo::SystemV(_)))) {
            system_v::stamps::await_next_second();
        }
        Ok(())
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|segment| segment.cargo = None);
    }
}

impl Segment {
    fn obtain(&self, stream: RawFd) -> Result<OwnedFd, Failure> {
        let Role { key, sharers, .. } = self.role;
        let file = match &self.cargo {
            None => {
                return exchange::take(stream, key)
                    .or_cannot("get its shared memory from its carrier");
            }
            Some(Cargo::Named(path)) => {
                let access = if self.holding.is_output() { OFlags::RDWR } else { OFlags::RDONLY };
                let file = match rustix::fs::open(path.as_c_str(), access, Mode::empty()) {
                    Err(rustix::io::Errno::ACCESS) => open_as_owner(path.as_c_str(), access),
                    file => file.map_err(Into::into),
                };
                file.or_cannot(format_args!("open {path} on the target"))?
            }
            Some(Cargo::SystemV(object)) => {
                object.restore()?;
                // The others find it by its id. The descriptor tells them that it is there.
                unnamed_file(NAME).or_cannot("make shared memory on the target")?
            }
            Some(Cargo::Unnamed { window, name, .. }) => {
                // Home could not tell the sharers of a served file from other nodes' users at the next stop.
                let file = match unnamed_file(name.bytes()) {
                    Ok(file) if is_served(file.as_raw_fd()) => unnamed_file(b"/tmp/"),
                    file => file,
                };
                let file = file.or_cannot("make shared memory on the target")?;
                window
                    .empty_into(file.as_fd())
                    .or_cannot("fill its shared memory on the target")?;
                file
            }
        };
        if sharers > 0 {
            exchange::offer(stream, key, sharers, file.as_fd()).or_cannot("reach the agent")?;
        }
        Ok(file)
    }
}

impl Cargo {
    fn of_file(number: RawFd, is_shared: bool) -> Result<Cargo, Failure> {
        let name = procfs::place(format_args!("/proc/self/fd/{number}"));
        let name = name.or_cannot("name its shared memory")?;
        // SAFETY: no other thread runs, so the descriptor stays open.
        let metadata = Metadata::of(unsafe { BorrowedFd::borrow_raw(number) }, name.bytes());
        let metadata = metadata.or_cannot(format_args!("examine {name}"))?;
        if is_shared && metadata.bars_newcomers() {
            return Err(failure!("it shares {name}, whose mode or seals forbid opening it again"));
        }
        Ok(Cargo::Unnamed { window: Window::onto_file(number)?, name, metadata: Some(metadata) })
    }
}

impl Opened {
    pub fn file(&self, segment: Inode) -> BorrowedFd<'_> {
        let found =
            self.0.iter().find_map(|(inode, file)| file.as_ref().filter(|_| *inode == segment));
        found.expect("each open segment is restored").as_fd()
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, file)| *file = None);
    }
}

/// Shows a user of the first page that the agent may not inspect, such as another account's.
fn is_mapped_elsewhere(holding: &Holding) -> bool {
    const PRESENT: u64 = 1 << 63;
    const EXCLUSIVE: u64 = 1 << 56;
    let (mut entry, place) = ([0; 8], holding.start / PAGE * 8);
    let pagemap = rustix::fs::open(c"/proc/self/pagemap", OFlags::CLOEXEC, Mode::empty());
    // SAFETY: the first call only faults a page in, and the second fills `entry`.
    let is_read = pagemap.is_ok_and(|pagemap| unsafe {
        let _ = syscall!(libc::SYS_madvise, holding.start, PAGE, libc::MADV_POPULATE_READ);
        syscall!(libc::SYS_pread64, pagemap.as_raw_fd(), entry.as_mut_ptr(), 8, place).is_ok()
    });
    is_read && u64::from_ne_bytes(entry) & (PRESENT | EXCLUSIVE) == PRESENT
}
