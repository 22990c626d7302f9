//! Where in the program's source a chain of calls is, according to its debugging information.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::path::Path;

use addr2line::gimli::{Dwarf, EndianSlice, LittleEndian, SectionId};
use object::{Object, ObjectSection, ReadCache};

use super::stack::{Frame, Stack};

type Lines<'a> = addr2line::Context<EndianSlice<'a, LittleEndian>>;

#[derive(Clone, Copy)]
pub(super) struct Call {
    /// Its file, line and column. The compiler's copies of a call share them, and so do all the
    /// calls in one use of a macro. Nothing, if the debugging information does not cover it.
    pub position: Option<u64>,
    /// Calls that share this are one call in the source: one instruction, or one inlined body.
    pub identity: u64,
}

impl Call {
    fn is_beside(&self, other: &Self) -> bool {
        self.identity == other.identity
            || self.position.is_some() && self.position == other.position
    }
}

/// A chain of calls, inlined ones included. The outermost is first.
pub(super) struct Source(pub Vec<Call>);

impl Source {
    /// This reads the program's files.
    pub fn of(stack: &Stack) -> Self {
        let mappings = std::fs::read("/proc/self/maps").unwrap_or_default();
        let mappings = String::from_utf8_lossy(&mappings);
        let file = |frame: &Frame| file_at(&mappings, frame.address);
        let mut calls = Vec::new();
        for frames in stack.frames.chunk_by(|inner, outer| file(inner) == file(outer)) {
            let cache = file(&frames[0]).and_then(|path| File::open(path).ok()).map(ReadCache::new);
            let lines = cache.as_ref().and_then(lines_of);
            for frame in frames {
                match lines.as_ref().and_then(|lines| calls_at(lines, frame)) {
                    Some(found) => calls.extend(found),
                    None => calls.push(Call { position: None, identity: hash(frame.address) }),
                }
            }
        }
        calls.extend(stack.script.map(|script| Call { position: Some(script), identity: script }));
        calls.reverse();
        Self(calls)
    }

    /// Whether the two have the same positions all along.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(a, b)| a.is_beside(b))
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// The loader's name for a file will not do: it may be relative, or from before a move.
fn file_at(mappings: &str, address: usize) -> Option<&Path> {
    mappings.lines().find_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        range.contains(&address).then_some(Path::new(&line[line.find('/')?..]))
    })
}

/// Compressed sections count as absent.
fn lines_of(file: &ReadCache<File>) -> Option<Lines<'_>> {
    let file = object::File::parse(file).ok()?;
    let section = |id: SectionId| {
        let found = file.section_by_name(id.name()).and_then(|found| found.compressed_data().ok());
        let plain = found.filter(|found| found.format == object::CompressionFormat::None);
        Ok::<_, ()>(EndianSlice::new(plain.map_or(&[], |plain| plain.data), LittleEndian))
    };
    Lines::from_dwarf(Dwarf::load(section).ok()?).ok()
}

/// The call itself, and then those of the functions that were inlined around it.
fn calls_at(lines: &Lines, frame: &Frame) -> Option<Vec<Call>> {
    let mut bodies = lines.find_frames(frame.offset as u64 - 1).skip_all_loads().ok()?;
    let (mut calls, mut identity) = (Vec::new(), hash(frame.address));
    while let Some(body) = bodies.next().ok()? {
        // Line tables alone do not say which call of an inlined wrapper this is.
        let (_, location) = body.function.zip(body.location)?;
        let position = Some(hash((location.file?, location.line?, location.column)));
        calls.push(Call { position, identity });
        identity = hash((frame.function, body.dw_die_offset?.0));
    }
    Some(calls).filter(|calls| !calls.is_empty())
}
