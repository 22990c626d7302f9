//! What a call has printed and written, and how a later allocation gets that back.
//!
//! The shell empties the file of a `>` before the call is made again, so each call ends by storing what it has printed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use super::allocation::System;
use super::record::{Record, publish};
use super::seen::{STREAMS, SeenFile};

/// The most that is stored of one stream.
const PRINTED_BYTES_MAX: u64 = 1 << 30;
/// Standard output's place in [`STREAMS`].
const OUTPUT: usize = 0;

/// What a call has left.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Left {
    printed: [Option<Printed>; 2],
    /// The files that its ranks have made or changed. Known only if it succeeded within one allocation, and was watched.
    written: Option<Vec<SeenFile>>,
}

/// A call's part of a file, which is all from `start` on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Printed {
    file: SeenFile,
    start: u64,
    is_stored: bool,
}

impl Printed {
    fn bytes(&self) -> u64 {
        self.file.size.saturating_sub(self.start)
    }
}

/// Comes before the console starts.
pub fn begin_output(record: &mut Record) -> anyhow::Result<()> {
    record.change_left(|left| {
        for (printed, now) in left.printed.iter_mut().zip(SeenFile::of_streams()) {
            *printed = now.map(|file| {
                let earlier = printed.as_ref().filter(|it| file.continues(&it.file));
                Printed { start: earlier.map_or(file.size, |it| it.start), file, is_stored: false }
            });
        }
    })
}

/// For while the console runs.
pub fn note_output(record: &mut Record) -> anyhow::Result<()> {
    record.change_left(|left| {
        for pair in left.printed.iter_mut().zip(SeenFile::of_streams()) {
            if let (Some(printed), Some(file)) = pair {
                printed.file = file;
            }
        }
    })
}

/// Each stream that went to a file and does so now, with the call's part of the first.
fn streams(record: &Record) -> impl Iterator<Item = (usize, Printed, SeenFile)> + use<> {
    let pairs = record.left().printed.into_iter().zip(SeenFile::of_streams());
    pairs.enumerate().filter_map(|(stream, (before, now))| Some((stream, before?, now?)))
}

/// For the end of a call that the script may make again.
pub fn store(record: &mut Record) -> anyhow::Result<()> {
    for (stream, printed, now) in streams(record) {
        let fits = (1..=PRINTED_BYTES_MAX).contains(&printed.bytes());
        if fits && !printed.is_stored && now.continues(&printed.file) {
            let mut file = File::open(STREAMS[stream])?;
            file.seek(SeekFrom::Start(printed.start))?;
            let (directory, name) = record.place_of_copy(stream);
            publish(&directory, &name, file.take(printed.bytes()))?;
            let stored = Printed { is_stored: true, ..printed };
            record.change_left(|left| left.printed[stream] = Some(stored))?;
        }
    }
    let written = take_changes(record);
    if record.has_succeeded_at_once() {
        record.change_left(|left| left.written = written)?;
    }
    Ok(())
}

/// Makes the file to which the console appends each keeper's list.
pub fn begin_changes(record: &Record) -> io::Result<PathBuf> {
    let place = record.place_of_changes();
    File::create(&place).map(|_| place)
}

/// Gives nothing unless every rank's list is there.
fn take_changes(record: &Record) -> Option<Vec<SeenFile>> {
    let lists = fs::read(record.place_of_changes()).ok()?;
    fs::remove_file(record.place_of_changes()).ok();
    let names = lists.strip_suffix(&[0])?.split(|&byte| byte == 0);
    let (ends, names): (Vec<_>, Vec<_>) = names.partition(|name| name.is_empty());
    let paths = BTreeSet::from_iter(names.into_iter().map(OsStr::from_bytes).map(Path::new));
    let streams = SeenFile::of_streams();
    let files = paths.into_iter().filter(|it| !it.is_symlink()).filter_map(SeenFile::at);
    let files = files.filter(|file| streams.iter().flatten().all(|it| it.path != file.path));
    (record.begun()?.first_keepers == Some(ends.len())).then(|| files.collect())
}

/// Whether the file has the call's part afterwards.
fn print_again(
    record: &mut Record,
    stream: usize,
    before: &Printed,
    now: &SeenFile,
) -> anyhow::Result<bool> {
    if now.continues(&before.file) || before.bytes() == 0 {
        return Ok(true);
    } else if !before.is_stored {
        return Ok(false);
    }
    let (directory, name) = record.place_of_copy(stream);
    let sink: &mut dyn Write = if stream == OUTPUT { &mut io::stdout() } else { &mut io::stderr() };
    io::copy(&mut File::open(directory.join(name))?, sink)?;
    sink.flush()?;
    let file = SeenFile::of_streams()[stream].take();
    let printed = file.map(|file| Printed { file, start: now.size, is_stored: true });
    record.change_left(|left| left.printed[stream] = printed)?;
    Ok(true)
}

/// For a call that is resumed. Fails if its output was emptied and cannot be given back. A copy that the script
/// has made does not count, since its next allocation may overwrite that.
pub fn continue_output(record: &mut Record, system: System) -> anyhow::Result<()> {
    for (stream, before, now) in streams(record) {
        let is_emptied = now.path == before.file.path && !now.continues(&before.file);
        if is_emptied && !print_again(record, stream, &before, &now)? {
            let loss = format!(
                "{} was emptied, and has lost what the job printed in earlier allocations",
                now.path.display()
            );
            ensure!(
                stream != OUTPUT,
                "{loss}. The job is kept: go on with `{} resume NAME`, and use {}`>>`",
                system.script(),
                if system == System::Slurm { "`sbatch --open-mode append` or " } else { "" }
            );
            eprintln!("causeway: {loss}");
        }
    }
    Ok(())
}

/// Gives the script a finished call's output and files as that left them, or says why it cannot.
pub fn pass_over(record: &mut Record) -> anyhow::Result<()> {
    let mut has_output = Path::new(STREAMS[OUTPUT]).read_link()? == Path::new("/dev/null");
    for (stream, before, now) in streams(record) {
        ensure!(print_again(record, stream, &before, &now)?, "its output is gone");
        has_output |= stream == OUTPUT;
    }
    ensure!(has_output, "its output went to no file");
    ensure!(record.is_preparing(), "a later call has run the same program, or cannot go on");
    let written = record.left().written.context("its files are not known")?;
    match written.iter().find(|file| !file.is_unchanged()) {
        Some(file) => bail!("{} has changed since", file.path.display()),
        None => Ok(()),
    }
}
