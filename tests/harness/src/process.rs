//! A running command whose output a test can wait for.

use std::fmt;
use std::io::{Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::PATIENCE;

/// The lines of each stream that a failure shows.
const SHOWN_LINES: usize = 40;

/// It is killed when dropped.
pub struct Process {
    label: String,
    child: Mutex<Child>,
    stdout: Collector,
    stderr: Collector,
}

/// How a command ended. One that was killed by a signal has the code 128 plus its number.
#[derive(Clone, Debug)]
pub struct Finished {
    pub label: String,
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

struct Collector {
    bytes: Arc<Mutex<Vec<u8>>>,
    reader: JoinHandle<()>,
}

impl Collector {
    fn start(mut stream: impl Read + Send + 'static) -> Self {
        let bytes = Arc::new(Mutex::new(Vec::new()));
        let shared = Arc::clone(&bytes);
        let reader = thread::spawn(move || {
            let mut buffer = [0; 16384];
            while let Ok(length @ 1..) = stream.read(&mut buffer) {
                shared.lock().unwrap().extend(&buffer[..length]);
            }
        });
        Self { bytes, reader }
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.bytes.lock().unwrap()).into_owned()
    }
}

impl Process {
    /// Starts any command, on a lab or not, with pipes for all three streams.
    #[track_caller]
    pub fn start(mut command: Command) -> Self {
        let words = [command.get_program()].into_iter().chain(command.get_args());
        let label = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
        let label = label.split_once(" -- ").map_or(&*label, |(_, inner)| inner).to_owned();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child =
            command.spawn().unwrap_or_else(|error| panic!("cannot run {label}: {error}"));
        let stdout = Collector::start(child.stdout.take().unwrap());
        let stderr = Collector::start(child.stderr.take().unwrap());
        Self { label, child: Mutex::new(child), stdout, stderr }
    }

    /// All of its standard output so far.
    pub fn stdout(&self) -> String {
        self.stdout.text()
    }

    pub fn stderr(&self) -> String {
        self.stderr.text()
    }

    /// The whole lines so far, of either stream, that contain `text`.
    pub fn lines_with(&self, text: &str) -> Vec<String> {
        let streams = [self.stdout(), self.stderr()];
        let lines = streams.iter().flat_map(|stream| stream.split_inclusive('\n'));
        let whole = lines.filter_map(|line| line.strip_suffix('\n'));
        whole.filter(|line| line.contains(text)).map(str::to_owned).collect()
    }

    /// Waits for a line that contains `text`, and gives the first.
    #[track_caller]
    pub fn wait_for(&self, text: &str) -> String {
        self.wait_for_lines(text, 1).swap_remove(0)
    }

    /// Waits until at least `count` lines contain `text`, and gives them.
    #[track_caller]
    pub fn wait_for_lines(&self, text: &str, count: usize) -> Vec<String> {
        let what = format!("{count} line(s) with {text:?}");
        self.wait_until(&what, || self.lines_with(text).len() >= count);
        self.lines_with(text)
    }

    /// Waits for `count` more lines that contain `text`, and gives the last.
    #[track_caller]
    pub fn wait_for_more(&self, text: &str, count: usize) -> String {
        self.wait_for_lines(text, self.lines_with(text).len() + count).pop().unwrap_or_default()
    }

    /// Waits for `condition`, and fails at once if the command ends without it.
    #[track_caller]
    pub fn wait_until(&self, what: &str, mut condition: impl FnMut() -> bool) {
        let start = Instant::now();
        loop {
            let over = self.is_over();
            if condition() {
                return;
            }
            assert!(!over, "ended before {what}: {}", self.snapshot());
            assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}: {}", self.snapshot());
            thread::sleep(
                (start.elapsed() / 20).clamp(Duration::from_millis(1), Duration::from_millis(50)),
            );
        }
    }

    pub fn id(&self) -> u32 {
        self.child.lock().unwrap().id()
    }

    pub fn is_running(&self) -> bool {
        self.code().is_none()
    }

    pub fn write_input(&self, text: &str) {
        let mut child = self.child.lock().unwrap();
        child.stdin.as_mut().expect("its input is open").write_all(text.as_bytes()).unwrap();
    }

    pub fn close_input(&self) {
        self.child.lock().unwrap().stdin.take();
    }

    /// On a lab host, `TSTP` pauses the command and `CONT` resumes it.
    pub fn signal(&self, signal: Signal) {
        let mut child = self.child.lock().unwrap();
        if child.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&child), signal).unwrap();
        }
    }

    /// Closes its input and waits for its end.
    #[track_caller]
    pub fn wait(&self) -> Finished {
        self.close_input();
        self.wait_until("the end", || self.is_over());
        self.snapshot()
    }

    fn code(&self) -> Option<i32> {
        let status = self.child.lock().unwrap().try_wait().unwrap()?;
        status.code().or(status.signal().map(|signal| 128 + signal))
    }

    fn is_over(&self) -> bool {
        self.stdout.reader.is_finished() && self.stderr.reader.is_finished() && !self.is_running()
    }

    fn snapshot(&self) -> Finished {
        let (label, code) = (self.label.clone(), self.code().unwrap_or(-1));
        Finished { label, code, stdout: self.stdout(), stderr: self.stderr() }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(child) = self.child.get_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

impl Finished {
    #[track_caller]
    pub fn succeeded(self) -> Self {
        self.exited(0)
    }

    #[track_caller]
    pub fn exited(self, code: i32) -> Self {
        assert!(self.code == code, "expected exit status {code}: {self}");
        self
    }

    #[track_caller]
    pub fn failed(self) -> Self {
        assert!(self.code != 0, "expected a failure: {self}");
        self
    }

    /// Requires `text` in one of the two streams.
    #[track_caller]
    pub fn said(self, text: &str) -> Self {
        assert!(
            self.stdout.contains(text) || self.stderr.contains(text),
            "expected {text:?}: {self}"
        );
        self
    }

    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self}"))
    }
}

impl fmt::Display for Finished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.code {
            -1 => writeln!(f, "`{}` is still running", self.label)?,
            code => writeln!(f, "`{}` exited with {code}", self.label)?,
        }
        for (name, text) in [("stdout", &self.stdout), ("stderr", &self.stderr)] {
            let skipped = text.lines().count().saturating_sub(SHOWN_LINES);
            text.lines().skip(skipped).try_for_each(|line| writeln!(f, "  {name}| {line}"))?;
        }
        Ok(())
    }
}
