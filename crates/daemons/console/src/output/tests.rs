use std::os::fd::AsFd;

use causeway_wire::{AttemptId, MemberId};

use super::lines::HASHES_MAX;
use super::*;
use crate::input::backlog::MEMORY_BYTES_MAX;

/// Each chunk is a new copy's first.
fn print(printer: &mut Printer<impl Write>, member: u32, channel: Channel, text: &str) {
    let made_by = AttemptId(printer.next.len() as u32);
    let chunk = Chunk { number: 0, channel, bytes: text.into() };
    printer.print(CopyId { member: MemberId(member), made_by }, &chunk).unwrap();
}

fn output(printer: &mut Printer<impl Write>, text: &str) {
    print(printer, 0, Channel::Output, text);
}

fn printer(destination: Destination) -> Printer<Vec<u8>> {
    let errors = Outlet::new(Vec::new(), Destination::Other);
    Printer::of(vec![Outlet::new(Vec::new(), destination).exact(), errors])
}

fn printed(printer: &Printer<Vec<u8>>) -> &str {
    str::from_utf8(printer.outlets[0].sender.writer.as_ref().unwrap()).unwrap()
}

fn marker(count: usize) -> String {
    format!(
        "causeway: rank 0 differs after the rollback; its last {count} lines of standard output above no longer count\n"
    )
}

#[test]
fn a_line_stays_whole_through_other_ranks_and_a_move() {
    let mut printer = printer(Destination::Terminal);
    printer.label();
    for (member, text) in [(0, "a\nb"), (1, "x\ny"), (0, "c\nd"), (1, "z")] {
        print(&mut printer, member, Channel::Output, text);
    }
    printer.show_prompts().unwrap();
    assert_eq!(printed(&printer), "[0] a\n[1] x\n[0] bc\n[0] d\n[1] yz");
}

#[test]
fn a_terminal_gets_text_once_wherever_the_snapshot_the_prompt_and_two_rollbacks_fall() {
    let text = "ab\n\ncde\nf";
    let points = || 0..=text.len();
    for (mark, first, second) in
        points().flat_map(|a| points().flat_map(move |b| points().map(move |c| (a, b, c))))
    {
        for prompts in [false, true].into_iter().filter(|_| mark <= first.min(second)) {
            let mut printer = printer(Destination::Terminal);
            output(&mut printer, &text[..mark]);
            printer.mark(SnapshotId(1)).unwrap();
            for end in [first, second] {
                output(&mut printer, &text[mark..end]);
                prompts.then(|| printer.show_prompts().unwrap());
                printer.roll_back(SnapshotId(1)).unwrap();
            }
            output(&mut printer, &text[mark..]);
            printer.show_prompts().unwrap();
            printer.finish().unwrap();
            assert_eq!(printed(&printer), text, "{mark} {first} {second} {prompts}");
        }
    }
}

#[test]
fn other_text_in_the_place_of_a_prompt_comes_below_a_marker() {
    let mut printer = printer(Destination::Terminal);
    printer.mark(SnapshotId(1)).unwrap();
    output(&mut printer, "1\nyour name? ");
    printer.show_prompts().unwrap();
    printer.roll_back(SnapshotId(1)).unwrap();
    output(&mut printer, "1\nbye\nok");
    printer.finish().unwrap();
    assert_eq!(printed(&printer), format!("1\nyour name? \n{}bye\nok", marker(1)));
    assert!(!printer.is_spoilt());
}

#[test]
fn held_output_beyond_the_bound_waits_on_the_disk_or_else_goes_early() {
    let directory = tempfile::tempdir().unwrap();
    let lines = (0..MEMORY_BYTES_MAX / 500).map(|number| format!("{number:999}\n"));
    for (place, is_usable) in [("", true), ("absent", false)] {
        let mut printer = printer(Destination::Pipe);
        printer.spill_to(&directory.path().join(place));
        printer.mark(SnapshotId(1)).unwrap();
        lines.clone().for_each(|line| output(&mut printer, &line));
        assert_eq!(printed(&printer).is_empty(), is_usable);
        printer.mark(SnapshotId(2)).unwrap();
        output(&mut printer, "undone\n");
        printer.roll_back(SnapshotId(2)).unwrap();
        printer.finish().unwrap();
        assert!(printed(&printer) == String::from_iter(lines.clone()));
    }
}

#[test]
fn a_line_whose_hash_was_forgotten_is_not_taken_for_equal() {
    let mut printer = printer(Destination::Other);
    printer.mark(SnapshotId(1)).unwrap();
    output(&mut printer, &"\n".repeat(HASHES_MAX + 1));
    printer.roll_back(SnapshotId(1)).unwrap();
    output(&mut printer, "\n");
    assert_eq!(printed(&printer)[HASHES_MAX + 1..], marker(HASHES_MAX + 1) + "\n");
}

/// A printer on the files `out` and `error` in this directory.
fn on_files(directory: &Path, error: &str, appends: bool) -> Printer<File> {
    let mut options = File::options();
    options.create(true).write(true).append(appends);
    let files = ["out", error].map(|it| options.open(directory.join(it)).unwrap());
    let [output, error] = files.each_ref().map(|it| (it.try_clone().unwrap(), it.as_fd()));
    Printer::on(output, error).unwrap()
}

/// Returns what was set aside.
fn cut_back(printer: &mut Printer<File>, snapshot: u32) -> Option<Range<u64>> {
    let mut aside = None;
    let set_aside = |_: &File, bytes| {
        aside = Some(bytes);
        Ok(())
    };
    printer.cut_back(SnapshotId(snapshot), set_aside).unwrap();
    printer.roll_back(SnapshotId(snapshot)).unwrap();
    aside
}

#[test]
fn a_file_has_the_surviving_course_alone_through_rollbacks_to_two_snapshots() {
    for appends in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let read = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
        let mut printer = on_files(directory.path(), "error", appends);
        output(&mut printer, "a\nb");
        printer.mark(SnapshotId(1)).unwrap();
        output(&mut printer, "1\nc\n");
        assert_eq!(read("out"), "a\nb1\nc\n");
        printer.mark(SnapshotId(2)).unwrap();
        print(&mut printer, 1, Channel::Output, "x\n");
        assert_eq!(cut_back(&mut printer, 2), Some(7..9));
        print(&mut printer, 1, Channel::Output, "yy\n");
        assert_eq!(cut_back(&mut printer, 1), Some(2..10));
        assert_eq!(cut_back(&mut printer, 1), None);
        output(&mut printer, "2\nc\n");
        printer.finish().unwrap();
        assert_eq!([read("out"), read("error")], ["a\nb2\nc\n", ""]);
    }
}

#[test]
fn a_file_that_is_both_streams_is_cut_back_and_keeps_the_notices() {
    let directory = tempfile::tempdir().unwrap();
    let mut printer = on_files(directory.path(), "out", true);
    printer.say("early").unwrap();
    printer.mark(SnapshotId(1)).unwrap();
    for loss in ["first", "second"] {
        output(&mut printer, "took 1 s\n");
        print(&mut printer, 1, Channel::Error, "dying\n");
        printer.say(loss).unwrap();
        assert!(cut_back(&mut printer, 1).is_some());
    }
    output(&mut printer, "took 2 s\n");
    printer.finish().unwrap();
    let both = std::fs::read_to_string(directory.path().join("out")).unwrap();
    assert_eq!(both, "causeway: early\ncauseway: first\ncauseway: second\ntook 2 s\n");
}

#[test]
fn a_file_that_cannot_be_cut_back_is_held_from_then_on_and_a_difference_spoils_it() {
    for (other, replay) in [("other\n", "b"), ("", "b"), ("other\n", "x")] {
        let directory = tempfile::tempdir().unwrap();
        let (mut printer, out) =
            (on_files(directory.path(), "error", true), directory.path().join("out"));
        printer.mark(SnapshotId(1)).unwrap();
        output(&mut printer, "a\nb\n");
        File::options().append(true).open(&out).unwrap().write_all(other.as_bytes()).unwrap();
        let set_aside = |_: &File, _| match other {
            "" => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        };
        printer.cut_back(SnapshotId(1), set_aside).unwrap();
        printer.roll_back(SnapshotId(1)).unwrap();
        printer.mark(SnapshotId(2)).unwrap();
        printer.cover(SnapshotId(2)).unwrap();
        output(&mut printer, "a\nb\nundone\n");
        assert_eq!(cut_back(&mut printer, 2), None);
        output(&mut printer, &format!("a\n{replay}\nc\n"));
        printer.finish().unwrap();
        let again = if replay == "b" { String::new() } else { marker(1) + "x\n" };
        assert_eq!(std::fs::read_to_string(out).unwrap(), format!("a\nb\n{other}{again}c\n"));
        assert_eq!(printer.is_spoilt(), replay != "b");
    }
}
