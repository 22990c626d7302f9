use std::os::fd::AsFd;
use std::path::Path;

use causeway_wire::AttemptId;

use super::*;

fn print(printer: &mut Printer<impl Write>, member: u32, attempt: u32, number: u64, text: &str) {
    let copy = CopyId { member: MemberId(member), made_by: AttemptId(attempt) };
    printer.print(copy, &Chunk { number, channel: Channel::Output, bytes: text.into() }).unwrap();
    assert_eq!(printer.next(copy), number + 1);
}

#[test]
fn a_line_stays_whole_through_other_ranks_repeats_and_a_move() {
    let mut printer = Printer::new(Vec::new(), Vec::new(), true);
    let chunks = [
        (0, 0, 0, "a\nb"),
        (1, 0, 0, "x\ny"),
        (0, 0, 0, "a\nb"),
        (0, 1, 0, "c\nd"),
        (1, 0, 1, "z"),
    ];
    for (member, attempt, number, text) in chunks {
        print(&mut printer, member, attempt, number, text);
    }
    printer.release().unwrap();
    assert_eq!(printer.sinks[0].writer, b"[0] a\n[1] x\n[0] bc\n[0] d\n[1] yz");
}

#[test]
fn text_comes_once_wherever_the_snapshot_the_prompt_and_two_rollbacks_fall() {
    let text = "ab\n\ncde\nf";
    let points = || 0..=text.len();
    for (mark, first, second) in
        points().flat_map(|a| points().flat_map(move |b| points().map(move |c| (a, b, c))))
    {
        for prompts in [false, true].into_iter().filter(|_| mark <= first.min(second)) {
            let mut printer = Printer::new(Vec::new(), Vec::new(), false);
            print(&mut printer, 0, 0, 0, &text[..mark]);
            printer.mark(SnapshotId(1));
            for (attempt, end) in [(1, first), (2, second)] {
                print(&mut printer, 0, attempt, 0, &text[mark..end]);
                prompts.then(|| printer.release().unwrap());
                printer.roll_back(SnapshotId(1)).unwrap();
            }
            print(&mut printer, 0, 3, 0, &text[mark..]);
            printer.release().unwrap();
            assert_eq!(
                printer.sinks[0].writer,
                text.as_bytes(),
                "{mark} {first} {second} {prompts}"
            );
            printer.finish().unwrap();
            assert_eq!(printer.sinks[1].writer, b"", "{mark} {first} {second} {prompts}");
        }
    }
}

/// Plays words such as `1a`, for member 1's line `a`, and `|` for a rollback to the start. Returns the
/// lines that are printed by then, those that the job's end adds, and standard error.
fn play(script: &str, label: bool) -> [String; 3] {
    let mut printer = Printer::new(Vec::new(), Vec::new(), label);
    printer.set_first_spawned(MemberId(5));
    printer.mark(SnapshotId(1));
    for (attempt, word) in (0..).zip(script.split(' ')) {
        match word.split_at(1) {
            ("|", _) => printer.roll_back(SnapshotId(1)).unwrap(),
            (at, line) => {
                print(&mut printer, at.parse().unwrap(), attempt, 0, &format!("{line}\n"))
            }
        }
    }
    let early = take(&mut printer.sinks[0].writer);
    printer.finish().unwrap();
    let [late, error] = printer.sinks.map(|sink| sink.writer);
    [early, late, error].map(|bytes| String::from_utf8(bytes).unwrap().trim().replace('\n', " "))
}

#[test]
fn each_line_comes_once_in_whatever_order_and_from_whichever_member_it_is_replayed() {
    for (script, printed, doubted) in [
        ("0a 0b | 0c 0b 0a", "a b c", Some("c")),
        ("0a 0b | 0b | 0a 0c 0b", "a b c", None),
        ("1a 2b | 2a 1b 1c", "a b c", None),
        ("1a 2b 3c | 2a 3b 4c", "a b c", None),
        ("1a | 2a 1b 2c", "a b c", Some("b")),
        ("1a | 2a", "a", None),
    ] {
        let error = doubted.map(|line| format!("causeway: {DIFFERING_NOTE} {line}"));
        assert_eq!(play(script, false), [printed, "", &error.unwrap_or_default()], "{script}");
    }
}

#[test]
fn nothing_is_withheld_from_a_member_that_is_out_of_step_with_its_old_course() {
    assert_eq!(play("0wait 0a | 0a 0b 0c", false)[0], "wait a b c");
    assert_eq!(play("0t1 0- 0t2 | 0wait 0u1 0- 0u2", false)[0], "t1 - t2 wait u1 u2");
}

#[test]
fn members_that_repeat_themselves_keep_their_order_though_their_lines_are_alike() {
    assert_eq!(play("0- 0a | 1- 1b 0- 0a", false), ["- a - b", "", ""]);
    assert_eq!(play("0- | 1- 0-", false), ["- -", "", ""]);
}

#[test]
fn a_label_is_part_of_a_line_unless_its_member_was_spawned() {
    assert_eq!(play("0a 0b | 0c 1b", true)[0], "[0] a [0] b [1] b");
    assert_eq!(play("5a 6b | 6a 7b", true), ["[5] a [6] b", "", ""]);
}

#[test]
fn a_second_version_of_a_line_goes_to_standard_error_alone() {
    for (script, printed, versions) in [
        ("0a 0took,9 0b | 0a 0took,10 0b 0c", "a took,9 b c", "took,10"),
        ("0a,1s 0b,1s | 0a,2s 0b,2s 0c,2s", "a,1s b,1s c,2s", "a,2s b,2s"),
        ("0a,1s 0- 0b,1s | 0a,2s | 0a,3s 0- 0b,3s 0c,3s", "a,1s - b,1s c,3s", "a,3s b,3s"),
        ("0a,1s 0b,1s | 0a,2s | 0a,3s 0b,3s 0c,3s", "a,1s b,1s c,3s", "a,3s b,3s"),
    ] {
        let [early, late, error] = play(script, false);
        assert_eq!([early, late], [printed, ""], "{script}");
        assert!(error.ends_with(&format!("{DIFFERING_NOTE} {versions}")), "{error}");
    }
}

#[test]
fn a_member_that_ends_before_it_has_caught_up_has_its_new_lines_printed() {
    for (script, printed) in [
        ("0b 0c | 0stopped", ["b c", "stopped"]),
        ("0a 0b 0c | 0a 0stopped", ["a b c stopped", ""]),
    ] {
        let [early, late, error] = play(script, false);
        assert_eq!([early, late], printed);
        assert!(error.contains("standard output") && error.contains("(2 in all)"), "{error}");
    }
}

/// What is printed if a rank writes `before`, rolls back to its start, writes `after` a letter at a time and ends.
fn replay(before: &str, after: &str) -> [String; 2] {
    let mut printer = Printer::new(Vec::new(), Vec::new(), false);
    printer.mark(SnapshotId(1));
    print(&mut printer, 0, 0, 0, before);
    printer.roll_back(SnapshotId(1)).unwrap();
    for (number, letter) in (0..).zip(after.chars()) {
        print(&mut printer, 0, 1, number, &letter.to_string());
    }
    printer.finish().unwrap();
    printer.sinks.map(|sink| String::from_utf8(sink.writer).unwrap())
}

#[test]
fn lines_are_skipped_whatever_their_length() {
    let noted = format!("causeway: {DIFFERING_NOTE}\ntook 10 s\n");
    assert_eq!(replay("took 9 s\n", "took 10 s\nnext\n"), ["took 9 s\nnext\n", &noted]);
    assert_eq!(replay("took 9 s\nend\n", "took 10 s\nend\n"), ["took 9 s\nend\n", &noted]);
}

/// The form for each value, with its count for `ID` and itself for `VALUE`.
fn log(form: &str, values: &[u32]) -> String {
    let fill = |(id, value): (usize, &u32)| {
        form.replace("ID", &id.to_string()).replace("VALUE", &value.to_string())
    };
    values.iter().enumerate().map(fill).collect()
}

const TIMERS: [&str; 3] = [
    "step ID\ntime (us): VALUE\n",
    "step ID\ndynamics VALUE ms\n",
    "step ID\nsolver 1: 0.VALUE s\n",
];

#[test]
fn a_timer_comes_once_though_its_reading_equals_another_steps() {
    for form in TIMERS {
        for last in [6, 2] {
            let [output, _] = replay(&log(form, &[1, 2, 3]), &log(form, &[4, 1, 5, last]));
            assert_eq!(output, log(form, &[1, 2, 3, last]));
        }
    }
}

#[test]
fn the_steps_after_a_replay_keep_their_coarse_readings() {
    let (old, new, later) = ([1, 1, 2].repeat(5), [2, 3, 3].repeat(5), [1, 2, 3].repeat(5));
    for form in TIMERS {
        let [output, _] = replay(&log(form, &old), &log(form, &[&new[..], &later].concat()));
        assert_eq!(output, log(form, &[&old[..], &later].concat()));
    }
}

#[test]
#[should_panic = "an open bug"]
fn the_steps_after_a_replay_keep_their_readings_that_have_no_unit() {
    let (old, new, later) = ([1, 1, 2].repeat(5), [2, 3, 3].repeat(5), [1, 2, 3].repeat(5));
    for form in ["step ID\niterations VALUE\n", "step ID\nwall 0.VALUE\n"] {
        let second = log(form, &[&new[..], &later].concat());
        let [output, _] = replay(&log(form, &old), &second);
        assert!(output.ends_with(&second[second.find("step 15").unwrap()..]), "an open bug");
    }
}

#[test]
fn results_that_a_quantity_names_all_come_under_their_timed_counter() {
    for result in ["size (kB): VALUE", "size VALUE kB", "dt (s): VALUE", "dt VALUE s", "a 0.VALUE"]
    {
        let form = |time| format!("result ID after {time} s\n{result}\n");
        for new in [&[2, 1][..], &[4, 1, 5, 2, 3], &[4, 5, 6, 3, 2, 1]] {
            let old = &[1, 2, 3][..new.len().div_ceil(2)];
            let [output, _] = replay(&log(&form(0.5), old), &log(&form(0.7), new));
            for line in log(&format!("{result}\n"), new).lines() {
                assert!(output.lines().any(|it| it == line), "{line} is not in {output}");
            }
        }
    }
}

#[test]
fn a_short_list_of_durations_is_printed_by_the_end() {
    let list = |values| log("stable with VALUE s\n", values);
    assert_eq!(replay(&list(&[1, 2]), &list(&[3, 4]))[0], list(&[1, 2, 3, 4]));
}

#[test]
fn a_rank_that_takes_another_course_and_runs_on_shows_each_new_line_and_no_old_one() {
    let lines = |word, numbers: std::ops::Range<u32>| -> String {
        numbers.map(|number| format!("{word} {number}\n")).collect()
    };
    let (before, other) = (lines("step", 0..9000), lines("other", 3000..9000));
    let [output, error] = replay(&before, &format!("{}{other}end\n", lines("step", 0..3000)));
    assert!(output == before + &other + "end\n");
    let note = "causeway: note: standard output also has lines from before a rollback (6000 in all), \
        which ranks ended before they had caught up with\n";
    assert_eq!(error, note);
}

#[test]
fn a_second_version_from_before_a_second_snapshot_is_shown_once() {
    let mut printer = Printer::new(Vec::new(), Vec::new(), false);
    printer.mark(SnapshotId(1));
    print(&mut printer, 0, 0, 0, "took 1\n2\n");
    printer.roll_back(SnapshotId(1)).unwrap();
    print(&mut printer, 0, 1, 0, "took 3\n");
    printer.mark(SnapshotId(2));
    printer.roll_back(SnapshotId(2)).unwrap();
    print(&mut printer, 0, 2, 0, "2\nbye\n");
    printer.finish().unwrap();
    assert_eq!(printer.sinks[0].writer, b"took 1\n2\nbye\n");
    let error = format!("causeway: {DIFFERING_NOTE}\ntook 3\n");
    assert_eq!(printer.sinks[1].writer, error.as_bytes());
}

/// A printer on the files `out` and `error` in this directory.
fn on_files(directory: &Path, error: &str, appends: bool) -> Printer<File> {
    let mut options = File::options();
    options.create(true).write(true).append(appends);
    let [output, error] = ["out", error].map(|it| options.open(directory.join(it)).unwrap());
    let mut printer = Printer::new(output.try_clone().unwrap(), error.try_clone().unwrap(), false);
    printer.examine(output.as_fd(), error.as_fd()).unwrap();
    printer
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
        let mut printer = on_files(directory.path(), "error", appends);
        print(&mut printer, 0, 0, 0, "a\nb");
        printer.mark(SnapshotId(1));
        print(&mut printer, 0, 0, 1, "1\nc\n");
        printer.mark(SnapshotId(2));
        print(&mut printer, 1, 0, 0, "x\n");
        assert_eq!(cut_back(&mut printer, 2), Some(7..9));
        print(&mut printer, 1, 1, 0, "yy\n");
        assert_eq!(cut_back(&mut printer, 1), Some(2..10));
        assert_eq!(cut_back(&mut printer, 1), None);
        print(&mut printer, 0, 2, 0, "2\nc\n");
        printer.finish().unwrap();
        let read = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
        assert_eq!([read("out"), read("error")], ["a\nb2\nc\n", ""]);
    }
}

#[test]
fn a_file_that_another_has_written_or_whose_lines_cannot_be_kept_is_never_cut_again() {
    for other in ["other\n", ""] {
        let directory = tempfile::tempdir().unwrap();
        let (mut printer, out) =
            (on_files(directory.path(), "error", true), directory.path().join("out"));
        printer.mark(SnapshotId(1));
        print(&mut printer, 0, 0, 0, "a\nb\n");
        File::options().append(true).open(&out).unwrap().write_all(other.as_bytes()).unwrap();
        let set_aside = |_: &File, _| match other {
            "" => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        };
        printer.cut_back(SnapshotId(1), set_aside).unwrap();
        printer.roll_back(SnapshotId(1)).unwrap();
        printer.mark(SnapshotId(2));
        print(&mut printer, 0, 1, 0, "a\nb\nc\n");
        assert_eq!(cut_back(&mut printer, 2), None);
        print(&mut printer, 0, 2, 0, "a\nb\nc\nd\n");
        assert_eq!(std::fs::read_to_string(out).unwrap(), format!("a\nb\n{other}c\nd\n"));
    }
}

#[test]
fn a_file_that_is_both_streams_has_a_doubted_line_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut printer = on_files(directory.path(), "out", true);
    printer.mark(SnapshotId(1));
    print(&mut printer, 0, 0, 0, "a\n");
    assert_eq!(cut_back(&mut printer, 1), None);
    print(&mut printer, 0, 1, 0, "b\n");
    print(&mut printer, 0, 1, 1, "a\n");
    printer.finish().unwrap();
    let both = std::fs::read_to_string(directory.path().join("out")).unwrap();
    assert_eq!(both, format!("a\ncauseway: {DIFFERING_NOTE}\nb\n"));
}

#[test]
fn other_text_in_the_place_of_a_prompt_begins_a_line() {
    let mut printer = Printer::new(Vec::new(), Vec::new(), false);
    printer.mark(SnapshotId(1));
    print(&mut printer, 0, 0, 0, "1\nyour name? ");
    printer.release().unwrap();
    printer.roll_back(SnapshotId(1)).unwrap();
    print(&mut printer, 0, 1, 0, "1\nbye\nok");
    printer.finish().unwrap();
    assert_eq!(printer.sinks[0].writer, b"1\nyour name? \nbye\nok");
}
