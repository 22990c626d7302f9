//! The ring under loom, which tries every interleaving and every reordering that the memory model allows.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::SeqCst;

use loom::cell::Cell;
use loom::sync::Arc;
use loom::sync::atomic::{AtomicU64, fence};
use loom::thread;

use super::*;

const LINES: usize = 4;

/// Each line's first word is atomic, as stamp or as payload. One plain cell stands for the rest of the
/// line, and loom fails any access to it that is not ordered after the one before.
struct Cells {
    head: AtomicU64,
    stalled: AtomicU64,
    lines: [(AtomicU64, Cell<u8>); LINES],
}

#[derive(Clone)]
struct Model(Arc<Cells>);

impl Model {
    fn new() -> Self {
        let lines = std::array::from_fn(|_| (AtomicU64::new(0), Cell::new(0)));
        Self(Arc::new(Cells { head: AtomicU64::new(0), stalled: AtomicU64::new(0), lines }))
    }

    fn word(&self, word: Word) -> &AtomicU64 {
        match word {
            Word::Head => &self.0.head,
            Word::Stalled => &self.0.stalled,
            Word::Bound => unreachable!("these rings have no bound"),
            Word::Stamp(line) => &self.0.lines[line].0,
        }
    }
}

impl Memory for Model {
    fn lines(&self) -> u64 {
        LINES as u64
    }

    fn load(&self, word: Word, order: Ordering) -> u64 {
        self.word(word).load(order)
    }

    fn store(&self, word: Word, value: u64, order: Ordering) {
        self.word(word).store(value, order);
    }

    fn swap(&self, word: Word, value: u64) -> u64 {
        self.word(word).swap(value, Ordering::AcqRel)
    }

    fn fence(&self) {
        fence(SeqCst);
    }

    /// The payload is the worst possible: each later line starts with the stamp of its next lap.
    fn fill(&mut self, line: usize, length: usize, write: impl FnOnce(&mut [u8])) {
        let mut bytes = vec![0; length];
        write(&mut bytes);
        for at in line..line + lines_for(length) as usize {
            self.0.lines[at].1.set(bytes[0]);
            if at > line {
                self.0.lines[at].0.store(stamp((at + LINES) as u64, 1), Relaxed);
            }
        }
    }

    fn view<T>(&self, line: usize, length: usize, read: impl FnOnce(&[u8]) -> T) -> T {
        let mut cells =
            self.0.lines[line..][..lines_for(length) as usize].iter().map(|line| line.1.get());
        let first = cells.next().unwrap();
        assert!(cells.all(|byte| byte == first), "a record is torn");
        read(&vec![first; length])
    }
}

fn take_all(reader: &mut Reader<Model>, taken: &mut Vec<(u8, usize)>) -> Drained {
    reader.drain(usize::MAX, |record| {
        taken.push((record[0], record.len()));
        true
    })
}

#[test]
fn records_arrive_whole_and_in_order_across_a_lap() {
    const RECORDS: [(u8, usize); 4] = [(1, 100), (2, 1), (3, 100), (4, 1)];
    for records in [RECORDS, [(1, 100), (2, 100), (3, 1), (4, 1)]] {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(3);
        model.check(move || {
            let memory = Model::new();
            let (mut writer, mut reader) = (Writer::resume(memory.clone()), Reader::resume(memory));
            let writing = thread::spawn(move || {
                let mut push =
                    |&&(byte, length): &&(u8, usize)| writer.push(length, |bytes| bytes.fill(byte));
                records.iter().take_while(&mut push).count()
            });
            let mut taken = Vec::new();
            take_all(&mut reader, &mut taken);
            take_all(&mut reader, &mut taken);
            let pushed = writing.join().unwrap();
            take_all(&mut reader, &mut taken);
            assert_eq!(taken, records[..pushed]);
        });
    }
}

#[test]
fn a_stalled_writer_sees_room_or_is_woken() {
    loom::model(|| {
        let memory = Model::new();
        let (mut writer, mut reader) = (Writer::resume(memory.clone()), Reader::resume(memory));
        while writer.push(100, |bytes| bytes.fill(1)) {}
        let stalling = thread::spawn(move || {
            // A process looks at the head here, to decide whether to nudge the reader.
            writer.is_empty();
            writer.stall()
        });
        let woken = take_all(&mut reader, &mut Vec::new()).wake_writer;
        assert!(!stalling.join().unwrap() || woken);
    });
}

#[test]
fn a_writer_that_stalls_again_while_its_first_request_is_answered_is_not_forgotten() {
    loom::model(|| {
        let (memory, asleep) = (Model::new(), Arc::new(AtomicU64::new(0)));
        let (mut writer, mut reader) = (Writer::resume(memory.clone()), Reader::resume(memory));
        while writer.push(100, |bytes| bytes.fill(1)) {}
        assert!(writer.stall());
        let desk = asleep.clone();
        let stalling = thread::spawn(move || {
            let pushed = writer.push(100, |bytes| bytes.fill(2));
            let refused = !writer.push(100, |bytes| bytes.fill(3));
            desk.store(1, Release);
            pushed && refused && writer.stall()
        });
        let rung = reader.drain(1, |_| true).wake_writer && asleep.load(SeqCst) == 1;
        let sleeps = stalling.join().unwrap() && !rung;
        assert!(!sleeps || take_all(&mut reader, &mut Vec::new()).wake_writer);
    });
}

#[test]
fn a_new_writer_carries_on_after_one_that_died_in_the_middle_of_a_record() {
    loom::model(|| {
        let memory = Model::new();
        let mut reader = Reader::resume(memory.clone());
        let mut first = Writer::resume(memory.clone());
        assert!(first.push(1, |bytes| bytes.fill(1)));
        let died =
            catch_unwind(AssertUnwindSafe(|| first.push(100, |_| resume_unwind(Box::new(())))));
        assert!(died.is_err());
        let second = thread::spawn(move || Writer::resume(memory).push(1, |bytes| bytes.fill(2)));
        let mut taken = Vec::new();
        take_all(&mut reader, &mut taken);
        assert!(second.join().unwrap());
        take_all(&mut reader, &mut taken);
        assert_eq!(taken, [(1, 1), (2, 1)]);
    });
}
