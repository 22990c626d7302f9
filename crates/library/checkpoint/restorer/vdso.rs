//! Gives the image a working vdso. The C library keeps pointers into the one that it started with.

use crate::shared::address::RESTORER;
use crate::shared::image::{self, EXECUTE, READ, Span, Vdso, WRITE};
use crate::shared::sys::{self, Attempt, syscall};
use crate::shared::text::{Failure, failure};
use crate::{linux, memory};

/// Moves this process's vdso into the restorer's range, since the image may cover its address.
pub fn park() -> Result<Vdso, Failure> {
    let mut own = Vdso::default();
    sys::each_line(format_args!("/proc/self/maps"), |line| {
        image::parse_maps_line(line).map(|(span, _, _, name)| own.note(name, span));
        Ok(())
    })?;
    relocate(own, RESTORER.start + RESTORER.len() / 2)
}

/// Puts the vdso where the image had its own, if the kernels agree. Otherwise the image's copy of
/// the old code stays, and each of its functions becomes a jump to the new one.
pub fn place(own: Vdso, old: &Vdso, in_handler: bool) -> Result<(), Failure> {
    if old.code.end == 0 {
        return Ok(());
    }
    // SAFETY: both are mapped and readable, the old one as part of the image.
    let code = |vdso: &Vdso| unsafe {
        core::slice::from_raw_parts(vdso.code.start as *const u8, vdso.code.length())
    };
    if own.code.end == 0 {
        return Err(failure!("the target's kernel has no vdso"));
    }
    if shifted(own, extent(old).start) == *old && code(&own) == code(old) {
        return relocate(own, extent(old).start).map(drop);
    }
    // The handler may return into the middle of the old code.
    if in_handler {
        return Err(failure!(
            "a thread stays in a signal handler, and the target's kernel differs"
        ));
    }

    let flags = linux::MAP_PRIVATE | linux::MAP_ANONYMOUS;
    // SAFETY: the kernel chooses a free place.
    let hole = unsafe { syscall!(linux::MMAP, 0, extent(&own).length(), 0, flags, -1isize, 0) };
    let own = relocate(own, hole.or_cannot("find room for the vdso")?)?;
    let unreadable = || failure!("cannot read the symbols of a vdso");
    memory::protect(old.code, READ | WRITE)?;
    for at in 0..Symbols::find(code(old)).ok_or_else(unreadable)?.count {
        let Some((name, offset)) = Symbols::find(code(old)).and_then(|old| old.function(at)) else {
            continue;
        };
        let new = Symbols::find(code(&own)).ok_or_else(unreadable)?;
        let twin = (0..new.count).filter_map(|at| new.function(at)).find(|each| each.0 == name);
        let patch = match twin {
            Some((_, offset)) => jump_to(own.code.start + offset),
            None if name.ends_with(b"getrandom") => system_call(linux::GETRANDOM),
            None => system_call(linux::NO_SUCH_CALL),
        };
        let functions = Symbols::find(code(old)).ok_or_else(unreadable)?;
        let starts = (0..functions.count).filter_map(|at| Some(functions.function(at)?.1));
        let mut ends = starts.chain([old.code.length()]);
        if offset >= old.code.length()
            || ends.any(|end| (offset + 1..offset + patch.len()).contains(&end))
        {
            return Err(unreadable());
        }
        // SAFETY: the place is inside the old code, which is writable and no longer borrowed.
        unsafe { ((old.code.start + offset) as *mut [u8; 12]).write(patch) };
    }
    memory::protect(old.code, READ | EXECUTE)
}

/// `mov rax, address; jmp rax`
fn jump_to(address: usize) -> [u8; 12] {
    let mut code = [0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0];
    code[2..10].copy_from_slice(&address.to_le_bytes());
    code
}

/// `mov eax, number; syscall; ret`
fn system_call(number: i64) -> [u8; 12] {
    let mut code = [0xb8, 0, 0, 0, 0, 0x0f, 0x05, 0xc3, 0xcc, 0xcc, 0xcc, 0xcc];
    code[1..5].copy_from_slice(&(number as u32).to_le_bytes());
    code
}

fn extent(vdso: &Vdso) -> Span {
    let start = vdso.parts().map(|part| part.start).min().unwrap_or(0);
    Span { start, end: vdso.parts().map(|part| part.end).max().unwrap_or(0) }
}

fn shifted(vdso: Vdso, to: usize) -> Vdso {
    let from = extent(&vdso).start;
    let shift = |part: Span| match part.end {
        0 => part,
        _ => Span { start: part.start - from + to, end: part.end - from + to },
    };
    Vdso { code: shift(vdso.code), data: vdso.data.map(shift) }
}

fn relocate(vdso: Vdso, to: usize) -> Result<Vdso, Failure> {
    let moved = shifted(vdso, to);
    for (from, to) in vdso.parts().zip(moved.parts()) {
        let (length, flags) = (from.length(), linux::MREMAP_MAYMOVE_FIXED);
        // SAFETY: the restorer never calls the vdso, and the new place is free or the old vdso's.
        unsafe { syscall!(linux::MREMAP, from.start, length, length, flags, to.start) }
            .or_cannot("move the vdso")?;
    }
    Ok(moved)
}

/// The dynamic symbols of an ELF object whose file offsets equal its addresses, as a vdso's do.
struct Symbols<'a> {
    object: &'a [u8],
    table: usize,
    names: usize,
    count: usize,
}

fn field(object: &[u8], at: usize, bytes: usize) -> Option<usize> {
    let field = object.get(at..at.checked_add(bytes)?)?;
    Some(field.iter().rev().fold(0, |value, &byte| value << 8 | usize::from(byte)))
}

impl<'a> Symbols<'a> {
    const SECTION_BYTES: usize = 64;
    const SYMBOL_BYTES: usize = 24;
    const DYNAMIC_SYMBOLS: usize = 11;
    const FUNCTION: usize = 2;

    fn find(object: &'a [u8]) -> Option<Self> {
        let sections = field(object, 0x28, 8)?;
        let section = |number, at, bytes| {
            field(object, sections.checked_add(number * Self::SECTION_BYTES + at)?, bytes)
        };
        let symbols = (0..field(object, 0x3c, 2)?)
            .find(|&number| section(number, 4, 4) == Some(Self::DYNAMIC_SYMBOLS))?;
        Some(Self {
            object,
            table: section(symbols, 0x18, 8)?,
            names: section(section(symbols, 0x28, 4)?, 0x18, 8)?,
            count: section(symbols, 0x20, 8)?.min(object.len()) / Self::SYMBOL_BYTES,
        })
    }

    /// The name and offset of a symbol, if it is a function.
    fn function(&self, number: usize) -> Option<(&'a [u8], usize)> {
        let symbol = self.object.get(self.table..)?.get(number * Self::SYMBOL_BYTES..)?;
        let name = self.object.get(self.names..)?.get(field(symbol, 0, 4)?..)?;
        let name = name.split(|&byte| byte == 0).next()?;
        (field(symbol, 4, 1)? & 0xf == Self::FUNCTION).then_some((name, field(symbol, 8, 8)?))
    }
}
