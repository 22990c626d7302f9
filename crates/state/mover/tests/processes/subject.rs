//! A program under `examples/movable.rs`, and just enough of an agent to move it.

use std::cell::RefCell;
use std::io::{self, BufRead, BufReader, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use causeway_mover::{
    ArrivalPages, Arrivals, CopyGroup, ImageKey, Mover, Refusal, Restorer, Sent, Served, Source,
    Staged, Target,
};
use causeway_wire::local::{Question, TICKET_VARIABLE, ToRank};
use causeway_wire::{AttemptId, JobId, MemberId, codec};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncRead, AsyncWrite};

/// How long any wait may take before it counts as a hang.
const PATIENCE: Duration = Duration::from_secs(120);
const NOBODY: u32 = 65534;

/// What the next target is like.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// Its kernel has another vdso.
    pub other_kernel: bool,
    /// The rank goes there from home.
    pub leaves_home: bool,
    /// Its hard limit on stacks is 1 MiB.
    pub small_stacks: bool,
    /// This file is moved aside and made anew, just before the restorer starts.
    pub rotates: Option<&'static str>,
    /// Its keeper starts nothing, and is slow to give this cause.
    pub start_failure: Option<&'static str>,
}

pub struct Subject {
    pub directory: tempfile::TempDir,
    pub conditions: Conditions,
    /// Whether to give up root, if the test has it.
    unprivileged: bool,
    pub mover: Mover,
    listener: UnixListener,
    connection: RefCell<Option<UnixStream>>,
    process: Option<Child>,
    arrival: RefCell<Option<Child>>,
    lines: (mpsc::Sender<String>, mpsc::Receiver<String>),
    attempt: AttemptId,
    arrivals: Arc<Arrivals>,
    staged: Staged,
    /// That of the last copy to arrive.
    arrival_pages: RefCell<Option<ArrivalPages>>,
}

impl Subject {
    pub fn new(unprivileged: bool) -> Subject {
        let directory = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(directory.path().join("agent")).unwrap();
        set_socket_timeout(&listener, Timeout::Recv, Some(PATIENCE)).unwrap();
        for path in [directory.path(), &directory.path().join("agent")] {
            std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o777)).unwrap();
        }
        Subject {
            mover: Mover::new(directory.path(), directory.path(), true).unwrap(),
            directory,
            conditions: Conditions::default(),
            unprivileged,
            listener,
            connection: RefCell::default(),
            process: None,
            arrival: RefCell::default(),
            lines: mpsc::channel(),
            attempt: AttemptId(0),
            arrivals: Arc::new(Arrivals::new(1)),
            staged: Staged::default(),
            arrival_pages: RefCell::default(),
        }
    }

    /// Starts the agent again where `unshare` fails, as it does in most containers.
    pub fn forbid_namespaces(&mut self) {
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_unshare as u32),
            step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
            step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        ];
        let state = self.directory.path().to_owned();
        let confined = std::thread::spawn(move || {
            let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
            rustix::thread::set_no_new_privs(true).unwrap();
            // SAFETY: the filter outlives the call, and binds this thread alone.
            let set =
                unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) };
            assert_eq!(set, 0);
            Mover::new(&state, &state, true).unwrap()
        });
        self.mover = confined.join().unwrap();
    }

    /// Builds one of `programs/` in the subject's directory.
    pub fn compile(&self, source: &str) -> PathBuf {
        let programs = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/programs");
        let output = self.directory.path().join(source).with_extension("");
        let compiler = if source.ends_with(".c") { "cc" } else { "gfortran" };
        let mut command = Command::new(compiler);
        command.args(["-O1", "-fopenmp", "-o"]).arg(&output).arg(programs.join(source)).arg("-lm");
        assert!(command.status().unwrap().success());
        output
    }

    /// Starts a command, and waits until it prints "ready".
    pub fn launch(&mut self, mut command: Command) {
        let build = std::env::current_exe().unwrap().ancestors().nth(2).unwrap().to_owned();
        let library = self.directory.path().join("libmovable.so");
        std::fs::copy(build.join("examples/libmovable.so"), &library)
            .expect("run these tests without --test, so that cargo builds the example too");
        if command.get_envs().all(|(name, _)| name != "LD_PRELOAD") {
            command.env("LD_PRELOAD", library);
        }
        command.envs(causeway_mover::launch_environment(None, |_| None));
        self.process = Some(self.spawn(command).unwrap());
        assert_eq!(self.line(), "ready");
    }

    pub fn running(source: &str, arguments: &[&str]) -> Subject {
        let mut subject = Subject::new(false);
        let mut command = Command::new(subject.compile(source));
        command.args(arguments);
        subject.launch(command);
        subject
    }

    fn spawn(&self, mut command: Command) -> io::Result<Child> {
        if self.unprivileged && rustix::process::getuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        // A pipe that the test's own shell leaked would stop every move.
        // SAFETY: the call is safe between fork and exec.
        unsafe {
            command.pre_exec(|| {
                libc::close_range(4, u32::MAX, libc::CLOSE_RANGE_CLOEXEC as i32);
                Ok(())
            })
        };
        let mut child = command
            .current_dir(self.directory.path())
            .env(TICKET_VARIABLE, self.directory.path().join("agent"))
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let (output, lines) = (BufReader::new(child.stdout.take().unwrap()), self.lines.0.clone());
        std::thread::spawn(move || output.lines().try_for_each(|line| lines.send(line.unwrap())));
        let errors = BufReader::new(child.stderr.take().unwrap());
        std::thread::spawn(|| errors.lines().for_each(|line| eprintln!("{}", line.unwrap())));
        Ok(child)
    }

    pub fn line(&self) -> String {
        self.lines.1.recv_timeout(PATIENCE).expect("the program prints a line")
    }

    pub fn wait_until_in(&self, number: i64) {
        let threads = || std::fs::read_dir(format!("/proc/{}/task", self.pid())).unwrap();
        let call = |thread: PathBuf| std::fs::read_to_string(thread.join("syscall")).unwrap();
        while !threads().any(|each| call(each.unwrap().path()).starts_with(&format!("{number} "))) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid() as i32).unwrap(), signal).unwrap();
    }

    /// As a batch system does to a job.
    pub fn suspend_and_continue(&self) {
        let id = rustix::process::WaitId::Pid(Pid::from_raw(self.pid() as i32).unwrap());
        self.signal(Signal::STOP);
        rustix::process::waitid(id, rustix::process::WaitIdOptions::STOPPED).unwrap();
        self.signal(Signal::CONT);
    }

    pub fn has_printed(&self) -> bool {
        self.lines.1.try_recv().is_ok()
    }

    fn image_key(&self) -> ImageKey {
        ImageKey { job: JobId(1), attempt: self.attempt, member: MemberId(0) }
    }

    pub async fn stage(&mut self) -> Result<Staged, Refusal> {
        (self.attempt, self.arrivals) = (self.attempt.next(), Arc::new(Arrivals::new(1)));
        let (near, far) = tokio::io::duplex(1 << 20);
        let stage = self.mover.stage(self.image_key(), self, true, near);
        self.staged = tokio::join!(stage, self.mover.serve(self, far)).0?;
        Ok(self.staged.clone())
    }

    pub async fn prepare(&self) -> Result<Sent, Refusal> {
        let (near, far) = tokio::io::duplex(1 << 20);
        self.prepare_over(near, far).await
    }

    pub async fn prepare_over(
        &self,
        near: impl AsyncRead + AsyncWrite + Unpin,
        far: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<Sent, Refusal> {
        let prepare = self.mover.prepare(self.image_key(), self, self.staged.clone(), near);
        let (sent, served) = tokio::join!(prepare, self.mover.serve(self, far));
        if let Ok(Served::Arrived(_, arrival_pages)) = served {
            self.arrival_pages.replace(Some(arrival_pages));
        }
        sent
    }

    pub fn commit(&mut self) {
        self.commit_silently();
        self.agent();
    }

    /// Commits, and does not wait for the new copy to call.
    pub fn commit_silently(&mut self) {
        self.release_arrival();
        self.arrival_pages.get_mut().iter_mut().for_each(ArrivalPages::note_release);
        end(std::mem::replace(&mut self.process, self.arrival.take()));
    }

    pub fn release_arrival(&self) {
        causeway_mover::release(self.arrival.borrow().as_ref().unwrap().id(), self.attempt)
            .unwrap();
    }

    /// Kills the arrival, and releases the process.
    pub fn abort(&mut self) {
        self.end_arrival();
        self.release();
        self.agent();
    }

    pub fn end_arrival(&self) {
        end(self.arrival.take());
    }

    pub fn release(&self) {
        causeway_mover::release(self.pid(), self.attempt).unwrap();
    }

    pub async fn relocate(&mut self) -> Sent {
        self.stage().await.unwrap();
        let sent = self.prepare().await.unwrap();
        self.commit();
        sent
    }

    /// The connection from the program, which it makes again after each freeze.
    pub fn agent(&self) -> UnixStream {
        let mut connection = self.connection.borrow_mut();
        let accept = || self.listener.accept().expect("the program connects").0;
        connection.get_or_insert_with(accept).try_clone().unwrap()
    }

    pub fn wait(&mut self) -> ExitStatus {
        self.process.take().unwrap().wait().unwrap()
    }

    /// Tells the program to check itself and end.
    pub fn finish(&mut self) {
        std::fs::write(self.directory.path().join("stop"), "").unwrap();
        assert_eq!(self.line(), "ok");
        assert!(self.wait().success());
    }
}

fn end(process: Option<Child>) {
    if let Some(mut process) = process {
        process.kill().unwrap();
        process.wait().unwrap();
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        end(self.process.take());
        end(self.arrival.take());
    }
}

impl causeway_mover::Turn for Subject {}

impl Source for Subject {
    fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    fn copy_group(&self) -> Arc<CopyGroup> {
        CopyGroup::new(vec![self.pid()])
    }

    fn has_company(&self) -> bool {
        false
    }

    fn arrival_pages(&self) -> Option<ArrivalPages> {
        self.arrival_pages.borrow().clone()
    }

    fn is_at_home(&self) -> bool {
        self.conditions.leaves_home
    }

    async fn survey(&self) -> io::Result<Vec<u8>> {
        self.agent().write_all(&codec::encode(&ToRank::Ask(Question::Survey)))?;
        codec::read(&mut self.agent())
    }

    async fn freeze(&self, image: OwnedFd) -> io::Result<()> {
        let (descriptors, message) =
            ([image.as_fd()], codec::encode(&ToRank::Freeze(self.attempt)));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        rustix::net::sendmsg(
            self.agent(),
            &[IoSlice::new(&message)],
            &mut control,
            SendFlags::empty(),
        )?;
        self.connection.take();
        Ok(())
    }

    async fn note(&self) -> Vec<u8> {
        b"note".to_vec()
    }
}

impl Target for Subject {
    async fn admit(&self, _: ImageKey) -> Result<Arc<Arrivals>, String> {
        Ok(self.arrivals.clone())
    }

    async fn take_note(&self, _: ImageKey, note: Vec<u8>) -> Result<(), String> {
        assert_eq!(note, b"note");
        Ok(())
    }

    async fn start_failure(&self, _: ImageKey) -> Option<String> {
        let cause = self.conditions.start_failure?;
        tokio::time::sleep(Duration::from_millis(1500)).await;
        Some(cause.into())
    }

    async fn start(&self, _: ImageKey, mut restorer: Restorer) -> io::Result<()> {
        if self.conditions.start_failure.is_some() {
            return Ok(());
        }
        if self.conditions.other_kernel {
            restorer.image = with_other_vdso_layout(restorer.image.into())?.into();
        }
        if let Some(path) = self.conditions.rotates.map(|name| self.directory.path().join(name)) {
            std::fs::rename(&path, path.with_extension("old"))?;
            std::fs::write(path, "")?;
        }
        if self.conditions.small_stacks {
            restorer.arguments.splice(..0, ["--stack=1048576".into(), restorer.program.into()]);
            restorer.program = "prlimit".into();
        }
        *self.arrival.borrow_mut() = Some(self.spawn(restorer_command(restorer))?);
        Ok(())
    }
}

pub fn restorer_command(restorer: Restorer) -> Command {
    let mut command = Command::new(restorer.program);
    command.args(restorer.arguments);
    let image = rustix::io::fcntl_dupfd_cloexec(restorer.image, 4).unwrap();
    // SAFETY: dup2 is safe between fork and exec.
    unsafe {
        command.pre_exec(move || match libc::dup2(image.as_raw_fd(), 3) {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
    command
}

/// Passes an image on, with the first data part of the vdso erased from its header.
fn with_other_vdso_layout(mut agent: UnixStream) -> io::Result<UnixStream> {
    let (mut ours, theirs) = UnixStream::pair()?;
    let (mut answers, mut back) = (ours.try_clone()?, agent.try_clone()?);
    std::thread::spawn(move || {
        let mut header = [0; 80];
        agent.read_exact(&mut header)?;
        header[64..].fill(0);
        io::copy(&mut header.chain(&agent), &mut ours)?;
        io::copy(&mut answers, &mut back)
    });
    Ok(theirs)
}
