//! The chain of calls that leads to a barrier, in the program's code and in its source.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

use addr2line::gimli::{Dwarf, EndianSlice, LittleEndian, SectionId};
use causeway_wire::local::CallSite;
use object::{Object, ObjectSection, ReadCache};

type Lines<'a> = addr2line::Context<EndianSlice<'a, LittleEndian>>;

/// A call in progress.
#[derive(Clone, Copy)]
pub struct Frame {
    /// Where it returns to.
    pub address: usize,
    /// The same in its file's own terms, and so in every process.
    pub offset: usize,
}

pub struct Stack {
    pub frames: Vec<Frame>,
    /// Where an interpreted program is.
    pub script: Option<u64>,
    /// It passes through an interpreter or generated code, which hide where the program is.
    pub is_opaque: bool,
}

impl Stack {
    pub(super) fn site(&self) -> CallSite {
        let mut hasher = DefaultHasher::new();
        self.script.hash(&mut hasher);
        self.frames.iter().for_each(|frame| frame.offset.hash(&mut hasher));
        CallSite(hasher.finish())
    }

    /// A hash of each call's file, line and column, which the compiler's copies of a call share. A call
    /// that the debugging information does not cover is equal only to itself.
    pub(super) fn source(&self) -> u64 {
        let mappings = std::fs::read("/proc/self/maps").unwrap_or_default();
        let mappings = String::from_utf8_lossy(&mappings);
        let mut hasher = DefaultHasher::new();
        self.script.hash(&mut hasher);
        let file = |frame: &Frame| file_at(&mappings, frame.address);
        for frames in self.frames.chunk_by(|inner, outer| file(inner) == file(outer)) {
            let cache = file(&frames[0]).and_then(|path| File::open(path).ok()).map(ReadCache::new);
            let lines = cache.as_ref().and_then(lines_of);
            for frame in frames {
                match lines.as_ref().and_then(|lines| positions(lines, frame)) {
                    Some(positions) => positions.iter().for_each(|one| one.hash(&mut hasher)),
                    None => frame.address.hash(&mut hasher),
                }
            }
        }
        hasher.finish()
    }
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
fn positions<'a>(lines: &'a Lines, frame: &Frame) -> Option<Vec<(&'a str, u32, Option<u32>)>> {
    let mut calls = lines.find_frames(frame.offset as u64 - 1).skip_all_loads().ok()?;
    let mut positions = Vec::new();
    while let Some(call) = calls.next().ok()? {
        // Line tables alone do not say which call of an inlined wrapper this is.
        let (_, location) = call.function.zip(call.location)?;
        positions.push((location.file?, location.line?, location.column));
    }
    Some(positions).filter(|positions| !positions.is_empty())
}
