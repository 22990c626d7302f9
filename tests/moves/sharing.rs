//! Ranks that use one temporary name get one kernel's answers, or the job stops and names the file.
//!
//! The cases are in `sharing.txt`. Each is run with no move, which shows that its assertions are one kernel's, with a
//! `$TMPDIR` that is served, and with one that is each host's own.

use std::fs;

use causeway_harness::{Lab, Process, eventually, repository};

const PRELUDE: &str = r#"import glob, shutil, tempfile, threading, pathlib
T = os.environ['TMPDIR'] + '/'
def sh(line): subprocess.run(line, shell=True, check=True, env=os.environ | {'RANK': str(rank)})
def put(name, text='', mode='w'):
 with open(T + name, mode) as file: file.write(text)
def get(name): return pathlib.Path(T + name).read_text()
def has(name): return os.path.exists(T + name)
def names(name=''): return sorted(os.listdir(T + name))
def wins(call, *arguments):
 try: call(*arguments); return True
 except (FileExistsError, BlockingIOError): return False
def locks(file, how=fcntl.LOCK_EX, call=fcntl.flock): return wins(call, file, how | fcntl.LOCK_NB)
def begin(work): global thread, outcome; outcome = []; thread = threading.Thread(target=lambda: outcome.append(work())); thread.start()
def end(): thread.join(); return outcome[0]"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Unmoved,
    Served,
    Own,
}

struct Case<'a> {
    name: &'a str,
    options: &'a str,
    lines: Vec<(&'a str, &'a str)>,
}

fn cases(table: &str) -> Vec<Case<'_>> {
    let parse = |text| {
        let mut lines = str::lines(text).filter(|line| !line.starts_with('#'));
        let (name, options) = lines.next()?.split_once(" | ").expect("a case begins with its name");
        let lines = lines.map(|line| line.split_once(' ').expect("a line has a kind")).collect();
        Some(Case { name, options, lines })
    };
    table.split("\n\n").filter_map(parse).collect()
}

struct Run<'a> {
    lab: &'a Lab,
    job: Process,
    name: String,
    steps: usize,
    /// For a failure's message.
    what: String,
}

impl Run<'_> {
    /// Says whether all ranks have got through it.
    fn step(&mut self, statement: &str) -> bool {
        self.steps += 1;
        if self.job.is_running() {
            self.job.write_input(&format!("{}\n", statement.replace('\n', "\\N")));
        }
        let has = |text: &str| !self.job.lines_with(text).is_empty();
        let (done, failed) =
            (format!("step {} done", self.steps), format!("job {} failed", self.name));
        self.job.wait_until(&format!("{}: {statement}", self.what), || has(&done) || has(&failed));
        has(&done)
    }

    fn must(&mut self, statement: &str) {
        assert!(self.step(statement), "{}: {statement}\n{}", self.what, self.job.stderr());
    }

    fn lose(&self, node: &str) {
        let rollbacks = self.job.lines_with("runs again").len();
        self.lab.kill(node);
        self.job.wait_for_lines("runs again", rollbacks + 1);
        self.lab.start(node);
        self.lab.wait_until_ready();
    }
}

fn try_case(lab: &Lab, scratch: &str, (case, way): (&Case, Way), name: String) {
    let scratch = format!("{scratch}/{name}");
    fs::create_dir(&scratch).unwrap();
    let shell = |script: &str| {
        lab.write("script", script);
        lab.exec("home-login", &format!("env TMPDIR={scratch} sh -e script")).succeeded();
    };
    case.lines.iter().filter(|line| line.0 == "stage").for_each(|line| shell(line.1));
    let own = if way == Way::Own { format!("--scratch {scratch}") } else { String::new() };
    let snapshots = if case.lines.iter().any(|line| line.0 == "lose") { "3600" } else { "off" };
    let job = lab.run(&format!(
        "--name {name} --snapshots {snapshots} --genv TMPDIR={scratch} {own} {} /usr/bin/python3 statements.py",
        case.options
    ));
    let mut run = Run { lab, job, name, steps: 0, what: format!("{} ({way:?})", case.name) };
    run.must(PRELUDE);
    let is_served = !run.job.lines_with("so it is served").is_empty();
    let may_be_served = !case.options.contains("east");
    assert_eq!(is_served, way != Way::Own && may_be_served, "{}", run.what);
    let mut stop = None;
    for &(kind, text) in &case.lines {
        match (kind, way) {
            ("stage" | "after" | "says", _) | ("move" | "snapshot" | "lose", Way::Unmoved) => {}
            ("outside", _) => shell(text),
            // A rank that has the file open is stopped as it arrives.
            ("move", _) if stop.is_some() => _ = lab.causeway(&format!("move {} {text}", run.name)),
            ("move", _) => _ = lab.resize(&format!("move {} {text}", run.name)).done(),
            ("snapshot", _) => _ = lab.causeway(&format!("snapshot {}", run.name)).succeeded(),
            ("lose", _) => run.lose(text),
            ("stops", Way::Own) => stop = Some(text),
            ("stops", _) => {}
            (">", _) if stop.is_none() => run.must(text),
            (">", _) if !run.step(text) => break,
            (">", _) => {}
            _ => panic!("{}: no line begins with {kind}", run.what),
        }
    }
    run.job.close_input();
    let finished = run.job.wait();
    assert!(!finished.stdout.contains("error "), "{}: {finished}", run.what);
    println!("{}", run.what);
    match stop {
        None => {
            let texts =
                |kind| case.lines.iter().filter(move |line| line.0 == kind).map(|line| line.1);
            texts("says").fold(finished.succeeded(), |finished, text| finished.said(text));
            texts("after").for_each(|script| shell(&format!("cd $TMPDIR; {script}")));
        }
        Some(text) => drop(text.split(" ... ").fold(finished.failed(), |it, part| it.said(part))),
    }
}

/// Tries every fourth case, so that the others can run beside it.
fn try_cases(first: usize) {
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let scratch = scratch.path().to_str().unwrap();
    let lab = Lab::up(&format!(
        "--domain home:3 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4 --private-files . --private-files {scratch}"
    ));
    fs::copy(repository().join("tests/bugs/programs/statements.py"), lab.path("statements.py"))
        .unwrap();
    let wanted = std::env::var("CASE").unwrap_or_default();
    let all = cases(include_str!("sharing.txt"));
    for (number, case) in all.iter().enumerate().skip(first).step_by(4) {
        // Nodes that begin with directories of their own are never served, and small hosts are for those.
        let has_own = case.options.contains("east") || case.options.contains("--ranks-per-host");
        let ways = match (case.options.contains("east"), has_own) {
            (true, _) => &[Way::Unmoved, Way::Own][..],
            (false, true) => &[Way::Own],
            (false, false) => &[Way::Unmoved, Way::Served, Way::Own],
        };
        for &way in ways.iter().filter(|_| case.name.contains(&wanted)) {
            try_case(&lab, scratch, (case, way), format!("j{number}{}", way as u8));
        }
    }
    lab.assert_daemons_survived();
}

#[test]
fn calls_get_one_kernels_answers_or_the_job_stops_1() {
    try_cases(0);
}

#[test]
fn calls_get_one_kernels_answers_or_the_job_stops_2() {
    try_cases(1);
}

#[test]
fn calls_get_one_kernels_answers_or_the_job_stops_3() {
    try_cases(2);
}

#[test]
fn calls_get_one_kernels_answers_or_the_job_stops_4() {
    try_cases(3);
}

#[test]
fn a_new_console_knows_the_claims_of_movers_and_leavers() {
    let lab = Lab::up("--domain home:4 --relays 1 --registrars 1");
    let folder = "tests/bugs/files/temporary/a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job";
    fs::copy(repository().join(folder).join("appends.py"), lab.path("appends.py")).unwrap();
    lab.write(
        "end-console",
        "kill -9 $(grep -lsa '^causeway.consol[e]' /proc/[0-9]*/cmdline | cut -d/ -f3)",
    );
    for (job, scratch, next_use) in [("mover", "/tmp", "append-0"), ("leaver", "/var/tmp", "left")]
    {
        let line = format!(
            "--detach --elastic=1 --name {job} --genv TMPDIR={scratch} --hosts home-0:2,home-1,home-2,home-3"
        );
        lab.run(&format!("{line} -n 2 /usr/bin/python3 appends.py a")).wait().succeeded();
        let attached = lab.spawn_causeway(&format!("attach {job}"));
        attached.wait_for_lines("running", 2);
        lab.resize(&format!("move {job} 1:home-1")).done();
        lab.write("append-1", "");
        attached.wait_for("appended 1");
        if job == "leaver" {
            lab.resize(&format!("leave {job} 1")).done();
        }
        let console = || {
            let status = lab.causeway(&format!("status {job} --json")).succeeded().json();
            status["jobs"][0]["console"].as_str().unwrap().to_owned()
        };
        let lost = console();
        lab.exec(&lost, "sh end-console").succeeded();
        eventually("another console", || console() != lost);
        lab.write(next_use, "");
        attached.wait_for("results\", which member 1 has written");
        lab.causeway(&format!("cancel {job}"));
        ["append-1", next_use]
            .into_iter()
            .for_each(|name| fs::remove_file(lab.path(name)).unwrap());
        lab.wait_until_nodes_are_empty();
    }
}
