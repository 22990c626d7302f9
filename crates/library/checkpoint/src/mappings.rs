//! The address space: what each mapping is, and whether it can move.

pub mod nameless;

use crate::birth::Inode;
use crate::list::List;
use crate::procfs::{DELETED, MEMFD};
use crate::renamed::new_name;
use crate::replaced::is_replaced;
use crate::segments::holdings::{is_named_segment, is_segment};
use crate::shared::address::RESTORER;
use crate::shared::image::{self, ADDRESS_END, EXECUTE, Mapping, READ, Span, Vdso, WRITE};
use crate::shared::sys::{PAGE, each_line, set_signal_mask};
use crate::shared::text::{Failure, Lossy, Text, failure, number, words};
use crate::system_v::{self, SystemV};

/// A target keeps a file that it lacked at `…/causeway-shipped/<hash>/<the file's own path>`.
pub const SHIPPED_DIRECTORY: &str = "causeway-shipped";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Anonymous,
    Stack,
    /// The target maps the same file, and gets only the pages that were written.
    File {
        shared: bool,
    },
    /// Nothing on the target can supply it, so every page travels.
    Copied,
    /// Other processes may have it too, and one of them carries it.
    Segment,
    /// The target's kernel has its own.
    Kernel,
}

pub struct Region<'a> {
    pub span: Span,
    pub protection: usize,
    pub offset: usize,
    pub name: &'a [u8],
    pub inode: Inode,
    /// As in [`Mapping`]. It is zero unless it comes from [`each_with_advice`].
    pub advice: u64,
    /// The same for whether some of it is in swap.
    pub is_swapped: bool,
    /// The same for whether it has pages that no longer show its file.
    pub is_written: bool,
    pub is_shared: bool,
    /// Its name is not the kernel's, but one that is known to lead to its file.
    is_renamed: bool,
}

pub fn each(mut visit: impl FnMut(&Region) -> Result<(), Failure>) -> Result<(), Failure> {
    each_line(format_args!("/proc/self/maps"), |line| visit(&Region::parse_own(line)?))
}

/// Where the mappings start that show the same file as the one at this address. No move renumbers them meanwhile.
pub fn mappings_of_same_file(address: usize) -> Vec<usize> {
    let (mut all, mask) = (List::new(), set_signal_mask(!0));
    let _ = each(|region| all.push((region.span.start, region.inode)));
    set_signal_mask(mask);
    let file = all.iter().find(|(start, _)| *start == address).map(|(_, file)| file);
    all.iter().filter(|(_, other)| Some(other) == file).map(|(start, _)| *start).collect()
}

pub fn each_of(
    pid: u32,
    mut visit: impl FnMut(&Region) -> Result<(), Failure>,
) -> Result<(), Failure> {
    each_line(format_args!("/proc/{pid}/maps"), |line| visit(&Region::parse(line)?))
}

/// Slower, since the kernel counts each mapping's pages for this.
pub fn each_with_advice(
    mut visit: impl FnMut(&Region) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let (mut heading, mut is_swapped) = (Text::<{ 2 * PAGE }>::EMPTY, false);
    let mut has_own_pages = false;
    each_line(format_args!("/proc/self/smaps"), |line| {
        let Some(flags) = line.strip_prefix(b"VmFlags:") else {
            if words(line).next().is_some_and(|first| !first.ends_with(b":")) {
                heading = Text::from_bytes(line);
            } else if let Some(amount) = line.strip_prefix(b"Swap:") {
                is_swapped = words(amount).next() != Some(b"0");
            } else if let Some(amount) = line.strip_prefix(b"Anonymous:") {
                has_own_pages = words(amount).next() != Some(b"0");
            }
            return Ok(());
        };
        let bit = |flag: &[u8]| match Mapping::ADVICE.iter().find(|(name, _)| *name == flag) {
            Some((_, advice)) => 1 << advice,
            None if flag == b"lo" => Mapping::LOCKED,
            None if flag == b"sh" => Mapping::MAY_WRITE_FILE,
            None if flag == b"gd" => Mapping::GROWS_DOWN,
            None => 0,
        };
        let advice = words(flags).map(bit).sum();
        let is_written = is_swapped || has_own_pages;
        visit(&Region { advice, is_swapped, is_written, ..Region::parse_own(heading.bytes())? })
    })
}

/// The same for those that are `chosen`. It is quick if none is.
pub fn each_chosen_with_advice(
    chosen: impl Fn(&Region) -> bool,
    mut visit: impl FnMut(&Region) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut has_any = false;
    each(|region| {
        has_any |= chosen(region);
        Ok(())
    })?;
    if !has_any {
        return Ok(());
    }
    each_with_advice(|region| if chosen(region) { visit(region) } else { Ok(()) })
}

/// The file, if a line of /proc/PID/maps shows a shared mapping, as that of a segment is.
pub fn parse_segment(pid: u32, line: &[u8]) -> Option<Inode> {
    let region = Region::parse(line).ok()?;
    if system_v::is_attachment(region.name) {
        return Some(system_v::identity(pid, SystemV::Segment, region.inode.1));
    }
    region.is_shared.then_some(region.inode)
}

fn parse_inode(line: &[u8]) -> Option<Inode> {
    let mut fields = words(line).skip(3);
    let mut device = fields.next()?.split(|&byte| byte == b':').map(|part| number(part, 16));
    let device = rustix::fs::makedev(device.next()?? as u32, device.next()?? as u32);
    Some((device, number(fields.next()?, 10)?))
}

pub fn vdso() -> Result<Vdso, Failure> {
    let mut vdso = Vdso::default();
    each(|region| {
        vdso.note(region.name, region.span);
        Ok(())
    })?;
    Ok(vdso)
}

impl Region<'_> {
    pub fn parse(line: &[u8]) -> Result<Region<'_>, Failure> {
        let (span, flags, offset, name) = image::parse_maps_line(line)
            .ok_or_else(|| failure!("cannot understand the mapping {}", Lossy(line)))?;
        let allowed =
            [READ, WRITE, EXECUTE].into_iter().zip(flags).filter(|(_, flag)| **flag != b'-');
        let protection = allowed.map(|(bit, _)| bit).sum();
        let (inode, is_shared) = (parse_inode(line).unwrap_or_default(), flags[3] == b's');
        Ok(Region {
            span,
            protection,
            offset,
            name,
            inode,
            advice: 0,
            is_swapped: false,
            is_written: false,
            is_shared,
            is_renamed: false,
        })
    }

    fn parse_own(line: &[u8]) -> Result<Region<'_>, Failure> {
        let region = Region::parse(line)?;
        Ok(match region.is_shared.then(|| new_name(region.inode)).flatten() {
            Some(name) => Region { name, is_renamed: true, ..region },
            None => region,
        })
    }

    pub fn classify(&self) -> Result<Kind, Failure> {
        let name = self.name;
        let shown = Lossy(name.strip_suffix(DELETED).unwrap_or(name));
        let segment = name.starts_with(b"/dev/");
        let may_change = self.protection & WRITE != 0 || segment || name.starts_with(MEMFD);
        if name.starts_with(b"[vvar") || matches!(name, b"[vsyscall]" | b"[uprobes]") {
            Ok(Kind::Kernel)
        } else if self.span.end > ADDRESS_END {
            Err(failure!("it uses addresses above {ADDRESS_END:#x}, which not every node has"))
        } else if self.span.start < RESTORER.end && RESTORER.start < self.span.end {
            Err(failure!("it uses the addresses from {:#x}, which a move needs", RESTORER.start))
        } else if self.is_shared
            && (is_segment(name) || is_named_segment(name) || system_v::is_attachment(name))
        {
            Ok(Kind::Segment)
        } else if self.is_shared && may_change {
            Err(failure!("it has shared memory ({shown})"))
        } else if name == b"[vdso]"
            || name.ends_with(DELETED)
            || is_replaced(self.inode) && !self.is_renamed
            || crate::descriptors::is_account_cache(name)
        {
            Ok(Kind::Copied)
        } else if name == b"[stack]" || name.is_empty() && self.advice & Mapping::GROWS_DOWN != 0 {
            // Advice splits the stack, and only its top part keeps the name.
            Ok(Kind::Stack)
        } else if matches!(name, b"" | b"[heap]" | b"/dev/zero") || name.starts_with(b"[anon:") {
            Ok(Kind::Anonymous)
        } else if name.starts_with(b"/") && (!segment || name.starts_with(b"/dev/shm/")) {
            Ok(Kind::File { shared: self.is_shared })
        } else {
            Err(failure!("it maps {shown}, which belongs to its node"))
        }
    }

    pub fn original_path(&self) -> &[u8] {
        original_path(self.name)
    }
}

/// The path under which the program first mapped the file that has this name.
pub fn original_path(name: &[u8]) -> &[u8] {
    let mut rest = name;
    let mut previous: &[u8] = &[];
    while let Some(length) = rest.iter().skip(1).position(|&byte| byte == b'/') {
        let (component, after) = rest.split_at(length + 1);
        if previous == SHIPPED_DIRECTORY.as_bytes() {
            return after;
        }
        (previous, rest) = (&component[1..], after);
    }
    name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shipped_file_is_known_by_its_first_path() {
        assert_eq!(original_path(b"/state/causeway-shipped/12ab/usr/lib/a.so"), b"/usr/lib/a.so");
        assert_eq!(original_path(b"/usr/lib/a.so"), b"/usr/lib/a.so");
    }
}
