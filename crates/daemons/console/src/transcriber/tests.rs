//! Holds the record to one property, under random writes, snapshots, rollbacks, failed writes, suspensions and lost
//! consoles: what `run` and each `resume` add to one file or held pipe is each rank's surviving lines, once.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsFd;
use std::path::Path;

use causeway_keeper::Channel;
use causeway_wire::{AttemptId, MemberId, SnapshotId, Timeline};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::kept::load_transcript;
use crate::output::Printer;
use crate::transcript::Sink;

/// All that each rank has written on the present timeline.
type Texts = [String; 2];

/// A stream that fails once it has taken so many bytes.
struct Failing(File, usize);

impl Write for Failing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(self.1)]).inspect(|length| self.1 -= length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn console(log: &Path, is_pipe: bool, random: &mut StdRng) -> Transcriber {
    let file = File::options().append(true).create(true).open(log).unwrap();
    let (pipe, null) = (io::pipe().unwrap().1, File::open("/dev/null").unwrap());
    // A file that fails again while it is being completed cannot be cut back, and gets a marker.
    let may_fail = is_pipe || file.metadata().unwrap().len() == 0;
    let room = if may_fail { random.random_range(1..400) } else { usize::MAX };
    let output: Sink = Box::new(Failing(file.try_clone().unwrap(), room));
    let kind = if is_pipe { pipe.as_fd() } else { file.as_fd() };
    let mut printer = Printer::on((output, kind), (Box::new(io::sink()), null.as_fd())).unwrap();
    printer.label();
    Transcriber::new(Transcript::new(printer), None)
}

#[test]
fn the_consoles_of_a_kept_job_give_each_surviving_line_once() {
    for seed in 0..100 {
        let (random, is_pipe) = (&mut StdRng::seed_from_u64(seed), seed % 2 == 0);
        let journal = tempfile::tempdir_in("/dev/shm").unwrap();
        let (journal, log) = (journal.path(), &journal.path().join("log"));
        let mark = |transcriber: &Transcriber, snapshot| {
            transcriber.enter(Entry::Mark(snapshot));
            transcriber.record_in(journal).unwrap();
        };
        let resume = |snapshot, random: &mut StdRng| {
            let transcriber = console(log, is_pipe, random);
            let earlier = load_transcript(journal, snapshot).unwrap();
            transcriber.follow(earlier, snapshot, |_, _| Ok(()));
            mark(&transcriber, snapshot);
            transcriber
        };
        let (mut transcriber, mut texts) = (console(log, is_pipe, random), Texts::default());
        let mut safe = (SnapshotId(0), texts.clone());
        mark(&transcriber, safe.0);
        for step in 1..=100 {
            let choice = if step < 100 { random.random_range(0..20) } else { 0 };
            if choice < 3 {
                safe = (SnapshotId(step), texts.clone());
                mark(&transcriber, safe.0);
            }
            match choice {
                0 | 1 => [Entry::Safe(safe.0), Entry::Keep(vec![safe.0])]
                    .into_iter()
                    .for_each(|it| transcriber.enter(it)),
                // It is lost, in the first case before it hears that its snapshot is safe.
                2 | 3 => transcriber = resume(safe.0, random),
                4 => {
                    transcriber.cut_back(safe.0, |_, _| Ok(())).ok();
                    transcriber.enter(Entry::Kept(safe.0));
                    transcriber = resume(safe.0, random);
                }
                5 if transcriber.broken.borrow().is_none() => {
                    transcriber.cut_back(safe.0, |_, _| Ok(())).unwrap();
                    transcriber.enter(Entry::RollBack(Timeline(step), safe.0));
                }
                _ => {
                    let rank = random.random_range(..texts.len());
                    let text = String::from_iter(
                        (0..4).map(|_| ['a', 'b', '\n'][random.random_range(..3_usize)]),
                    );
                    texts[rank] += &text;
                    let copy = CopyId { member: MemberId(rank as u32), made_by: AttemptId(step) };
                    transcriber.print(
                        copy,
                        Chunk { number: 0, channel: Channel::Output, bytes: text.into() },
                    );
                    continue;
                }
            }
            texts = safe.1.clone();
        }
        while transcriber.broken.borrow().is_some() {
            transcriber = resume(safe.0, random);
        }
        let got = fs::read_to_string(log).unwrap();
        assert!(
            !got.contains("causeway") && !transcriber.open().printer.is_spoilt(),
            "seed {seed}: {got}"
        );
        for (rank, text) in texts.iter().enumerate() {
            let lines = got.lines().filter_map(|line| line.strip_prefix(&format!("[{rank}] ")));
            let due = text[..text.rfind('\n').map_or(0, |at| at + 1)].lines();
            assert_eq!(Vec::from_iter(lines), Vec::from_iter(due), "seed {seed}");
        }
    }
}

#[test]
fn an_effect_outlasts_its_console_though_entries_before_it_were_left_out() {
    let journal = tempfile::tempdir().unwrap();
    let (transcriber, snapshot) = (Transcriber::new(Transcript::unprinted(), None), SnapshotId(1));
    transcriber.enter(Entry::Mark(snapshot));
    transcriber.record_in(journal.path()).unwrap();
    transcriber.with_record(Record::fall_behind);
    transcriber.enter(Entry::Irreversible("a deed".into()));
    let load = || load_transcript(journal.path(), snapshot);
    assert!(load().unwrap().effects.check_reversible(snapshot).is_err());

    let path = journal.path().join(crate::record::NAME);
    let mut bytes = fs::read(&path).unwrap();
    let deed = bytes.windows(4).position(|it| it == b"deed").unwrap();
    bytes[deed] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(load().is_err());
}
