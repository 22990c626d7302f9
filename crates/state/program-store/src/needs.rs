//! What an ELF file's dynamic section asks of the loader. The file is only read, since a cloud may have written it.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use object::read::StringTable;
use object::read::elf::{Dyn, FileHeader, ProgramHeader};
use object::{Endianness, ReadCache, ReadRef, elf};
use rustix::fs::{Mode, OFlags};

/// More libraries than any program starts with.
pub const NEEDED_MAX: usize = 1024;

/// What `$LIB` is on Debian's and on Red Hat's systems.
const LIBRARY_DIRECTORIES: [&str; 2] = ["lib/x86_64-linux-gnu", "lib64"];

/// A C++ library's names take some megabytes.
const STRING_TABLE_BYTES_MAX: u64 = 256 << 20;

#[derive(Default)]
pub struct Needs {
    pub soname: Option<OsString>,
    pub names: Vec<OsString>,
    /// Searched before `LD_LIBRARY_PATH`, also for what its libraries need. A `runpath` cancels it.
    pub rpath: Option<OsString>,
    /// Searched after `LD_LIBRARY_PATH`, and only for `names`.
    pub runpath: Option<OsString>,
}

impl Needs {
    /// Nothing, unless it is a dynamic object for x86-64.
    pub fn of(path: &Path) -> Option<Self> {
        // The name may be a pipe's or a device's.
        path.is_file().then_some(())?;
        let how = OFlags::NONBLOCK | OFlags::CLOEXEC;
        let data = &ReadCache::new(File::from(rustix::fs::open(path, how, Mode::empty()).ok()?));
        let header = elf::FileHeader64::<Endianness>::parse(data).ok()?;
        let endian = header.endian().ok().filter(|&it| header.e_machine(it) == elf::EM_X86_64)?;
        // The loader reads segments, and a file need have no sections.
        let segments = header.program_headers(endian, data).ok()?;
        let entries = segments.iter().find_map(|it| it.dynamic(endian, data).ok()?)?;
        let entries = entries.iter().take_while(|it| it.tag32(endian) != Some(elf::DT_NULL));
        let tagged = |tag| entries.clone().filter(move |it| it.tag32(endian) == Some(tag));
        let address = tagged(elf::DT_STRTAB).next()?.d_val(endian);
        let mut loaded = segments.iter().filter(|it| it.p_type(endian) == elf::PT_LOAD);
        let offset = loaded.find_map(|segment| {
            let (start, length) = segment.file_range(endian);
            let within = address.checked_sub(segment.p_vaddr(endian)).filter(|&it| it < length)?;
            start.checked_add(within)
        })?;
        // All at once, since the cache reads no single string over 4 KiB, and Spack's search paths are longer.
        let length = tagged(elf::DT_STRSZ).next()?.d_val(endian).min(STRING_TABLE_BYTES_MAX);
        let strings = StringTable::new(data.read_bytes_at(offset, length).ok()?, 0, length);
        let texts = |tag| {
            let found = tagged(tag).filter_map(|entry| entry.string(endian, strings).ok());
            found.map(|text| OsStr::from_bytes(text).to_owned())
        };
        let runpath = texts(elf::DT_RUNPATH).next();
        Some(Self {
            soname: texts(elf::DT_SONAME).next(),
            names: [elf::DT_NEEDED, elf::DT_FILTER, elf::DT_AUXILIARY]
                .into_iter()
                .flat_map(texts)
                .collect(),
            rpath: texts(elf::DT_RPATH).next().filter(|_| runpath.is_none()),
            runpath,
        })
    }
}

/// The directories of a list that belongs to `object`. An empty entry is the working directory.
pub fn search_path(list: &OsStr, object: &Path) -> Vec<PathBuf> {
    let entries = std::env::split_paths(list).filter(|_| !list.is_empty());
    entries.flat_map(|entry| expand(entry.as_os_str(), object)).collect()
}

/// What a path of `object` may stand for, with the loader's tokens replaced.
pub fn expand(path: &OsStr, object: &Path) -> Vec<PathBuf> {
    let Some(text) = path.to_str().filter(|text| text.contains('$')) else {
        return vec![path.into()];
    };
    let origin = object.parent().unwrap_or(object).to_string_lossy();
    let replace = |text: String, (token, value): (&str, &str)| {
        text.replace(&format!("${{{token}}}"), value).replace(&format!("${token}"), value)
    };
    let mut paths = Vec::from(LIBRARY_DIRECTORIES.map(|library| {
        let tokens = [("LIB", library), ("PLATFORM", "x86_64"), ("ORIGIN", &origin)];
        PathBuf::from(tokens.into_iter().fold(text.to_owned(), replace))
    }));
    paths.dedup();
    paths
}
