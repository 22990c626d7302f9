//! A job of `programs/witness.c`, and the judge of the record that this program keeps for itself.
//!
//! That record owes nothing to the library's history, so each checks the other.

use std::collections::BTreeMap;
use std::fs;

use crate::{Finished, Lab, Process, compile};

/// Messages a second from each rank.
const RATE: u32 = 10_000;

/// A running job under traffic, with a history.
pub struct Witness<'a> {
    lab: &'a Lab,
    name: String,
    pub job: Process,
}

/// What a job's own records add up to.
#[derive(Debug, Default)]
pub struct Testimony {
    pub finalised: usize,
    pub left: usize,
    /// Processes that took part in a step and never wrote a ledger.
    pub died: usize,
    pub received: u64,
    pub returned: u64,
    /// Calls that failed, apart from returned messages, and the text of the first few.
    pub errors: u64,
    pub error_texts: Vec<String>,
}

#[derive(Default)]
struct Record {
    /// Each step that it took part in, and a hash of the world that it saw.
    steps: Vec<(u64, String)>,
    peers: BTreeMap<String, Account>,
    ending: Option<Ending>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Account {
    sent: u64,
    unknown: u64,
    received: u64,
    /// One more than the highest number received.
    expected: u64,
}

#[derive(Clone, Copy)]
struct Ending {
    finalised: bool,
    returned: u64,
}

impl<'a> Witness<'a> {
    /// Starts a job with these options of `run`, which include `-n`, and waits for its first step.
    #[track_caller]
    pub fn start(lab: &'a Lab, name: &str, options: &str) -> Self {
        let witness = Self::launch(lab, name, options, 1);
        witness.job.wait_for("step ");
        witness
    }

    /// Starts a job whose ranks each carry this much memory, and waits for nothing.
    #[track_caller]
    pub fn launch(lab: &'a Lab, name: &str, options: &str, megabytes: u32) -> Self {
        let program = compile("tests/harness/programs/witness.c");
        fs::create_dir(lab.path(name)).unwrap();
        // Its exit handler completes its record.
        let unclosed = if options.contains("--elastic") { "--leave-unclosed" } else { "" };
        let job = lab.run(&format!(
            "--name {name} --history {name}-history --feed {name}/stop {unclosed} {options} {program} {name} {RATE} {megabytes}"
        ));
        Self { lab, name: name.to_owned(), job }
    }

    /// Waits until every rank has taken further steps.
    #[track_caller]
    pub fn progresses(&self) {
        self.job.wait_for_more("step ", 3);
    }

    /// Waits until the program sees a world of this size.
    #[track_caller]
    pub fn has_ranks(&self, ranks: usize) {
        let size = format!(" ranks {ranks}");
        let latest = || self.job.lines_with("step ").pop().unwrap_or_default();
        self.job.wait_until(&format!("a step with{size}"), || latest().ends_with(&size));
    }

    /// Ends the job, and requires that it succeeded with no death and no failed call.
    #[track_caller]
    pub fn finish(self) -> Testimony {
        let (ending, testimony) = self.end();
        let ending = ending.succeeded();
        assert!(testimony.died == 0 && testimony.errors == 0, "{testimony:?}\n{ending}");
        assert!(testimony.finalised > 0 && testimony.received > 0, "{testimony:?}\n{ending}");
        testimony
    }

    /// Ends the job if it still runs, and requires that both records of it keep the promises.
    #[track_caller]
    pub fn end(self) -> (Finished, Testimony) {
        self.lab.write(&format!("{}/stop", self.name), "");
        let ending = self.job.wait();
        assert!(!ending.stderr.contains("WRONG"), "{ending}");
        let mut testimony = Testimony::default();
        let (mut records, mut shared) = (BTreeMap::new(), String::new());
        for entry in fs::read_dir(self.lab.path(&self.name)).unwrap() {
            let path = entry.unwrap().path();
            if path.ends_with("steps") {
                shared = fs::read_to_string(&path).unwrap();
                continue;
            }
            let record = Record::parse(&fs::read_to_string(&path).unwrap(), &mut testimony);
            if !record.steps.is_empty() {
                records.insert(path.file_name().unwrap().to_string_lossy().into_owned(), record);
            }
        }
        judge_steps(&records);
        judge_files(&records, &shared, testimony.errors == 0);
        judge_messages(&records, &mut testimony, ending.code == 0);
        if ending.code == 0 && testimony.died == 0 && testimony.errors == 0 {
            judge_report(&records, &testimony, &ending);
        }
        let report = self.lab.check(&format!("{}-history", self.name));
        eprintln!("{testimony:?}\n{}", report.stdout.split("\n\n").last().unwrap_or_default());
        (ending, testimony)
    }
}

impl Record {
    fn parse(text: &str, testimony: &mut Testimony) -> Self {
        let mut record = Self::default();
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let words: Vec<_> = line.split_whitespace().collect();
            let number = |at: usize| words[at].parse::<u64>().unwrap();
            match words[0] {
                "step" => record.steps.push((number(1), words[2].to_owned())),
                "error" => testimony.error_texts.push(line.trim().to_owned()),
                "peer" => {
                    let [sent, unknown, received, expected] = [2, 3, 4, 5].map(number);
                    record
                        .peers
                        .insert(words[1].to_owned(), Account { sent, unknown, received, expected });
                }
                "finalised" | "exited" => {
                    assert!(record.ending.is_none(), "two copies of one process ended");
                    record.ending =
                        Some(Ending { finalised: words[0] == "finalised", returned: number(1) });
                    testimony.errors += number(2);
                }
                _ => panic!("a process found its state wrong, or its record is damaged: {line:?}"),
            }
        }
        record
    }

    fn last_step(&self) -> u64 {
        self.steps.last().map_or(0, |(step, _)| *step)
    }
}

/// No process took a step twice, and all saw the same world in each.
fn judge_steps(records: &BTreeMap<String, Record>) {
    let mut views = BTreeMap::new();
    for (name, record) in records {
        assert!(record.steps.is_sorted_by(|one, next| one.0 < next.0), "{name} repeated a step");
        for (step, view) in &record.steps {
            assert_eq!(
                *views.entry(step).or_insert(view),
                view,
                "{name} saw another world in step {step}"
            );
        }
    }
}

/// What a process wrote and closed is all there, once, in its own file and in the one that all append to.
fn judge_files(records: &BTreeMap<String, Record>, shared: &str, no_call_failed: bool) {
    let mut appended: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for line in shared.lines() {
        let parsed = line.split_once(' ').and_then(|(name, step)| Some((name, step.parse().ok()?)));
        let (name, step) = parsed.unwrap_or_else(|| panic!("an append was torn: {line:?}"));
        appended.entry(name).or_default().push(step);
    }
    for (name, record) in records.iter().filter(|(_, record)| record.ending.is_some()) {
        let own: Vec<_> = record.steps.iter().map(|(step, _)| *step).collect();
        assert!(
            appended.get(name.as_str()) == Some(&own),
            "appends of {name} were lost or repeated"
        );
        assert!(
            !no_call_failed || own.is_sorted_by(|one, next| one + 1 == *next),
            "{name} lost a step"
        );
    }
}

/// Between processes that lived to write a ledger, every message is accounted for. In a job that
/// failed they may have been cut short too, so there only what arrived is judged.
fn judge_messages(records: &BTreeMap<String, Record>, testimony: &mut Testimony, complete: bool) {
    let ledgers =
        || records.iter().filter_map(|(name, record)| Some((name, record, record.ending?)));
    testimony.died = records.len() - ledgers().count();
    for (from, sender, ending) in ledgers() {
        *(if ending.finalised { &mut testimony.finalised } else { &mut testimony.left }) += 1;
        testimony.returned += ending.returned;
        // The least and the most that must have come back from leavers.
        let (mut least, mut most) = (0, 0);
        for (to, receiver, receivers_ending) in ledgers() {
            let Account { sent, unknown, .. } = sender.peers.get(to).copied().unwrap_or_default();
            let Account { received, expected, .. } =
                receiver.peers.get(from).copied().unwrap_or_default();
            let pair = format!(
                "{from} sent {sent} to {to}, {unknown} of them unknown; {received} of the first {expected} arrived"
            );
            assert!(expected <= sent && expected - received <= unknown, "{pair}");
            testimony.received += received;
            let missing = sent - received;
            if receivers_ending.finalised {
                assert!(missing <= unknown || !complete, "lost: {pair}");
            } else if receiver.last_step() < sender.last_step() {
                (least, most) = (least + missing.saturating_sub(unknown), most + missing);
            }
        }
        let returned = ending.returned;
        assert!(
            !complete || returned >= least,
            "neither received nor returned: {from} got back {returned} of {least}"
        );
        assert!(
            testimony.died > 0 || returned <= most,
            "both received and returned: {from} got back {returned} of {most}"
        );
    }
}

/// What no process received or got back is in the job's report, a line for each message.
fn judge_report(records: &BTreeMap<String, Record>, testimony: &Testimony, ending: &Finished) {
    let accounts = records.values().flat_map(|record| record.peers.values());
    let sent: u64 = accounts.map(|account| account.sent).sum();
    let reported = ending.stderr.lines().filter(|line| line.contains("a message of")).count();
    assert_eq!(
        sent - testimony.received - testimony.returned,
        reported as u64,
        "{testimony:?}\n{ending}"
    );
}
