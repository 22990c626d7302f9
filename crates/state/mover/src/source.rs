//! The half of a move that runs where the rank is.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use causeway_checkpoint::carrier::{
    ACCEPTED, HOLDINGS, INVENTORY, Purpose, REFUSAL, receive_descriptor,
};
use causeway_checkpoint::{Files, Holding, MappedFile, Role, Survey};
use causeway_program_store::{Shown, is_library};
use causeway_watch::container::monitored;
use causeway_wire::codec;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest};

use crate::copy_group::Seat;
use crate::manifest::Manifest;
use crate::pages::{Known, Seed};
use crate::protocol::{self, Held, Opening, Outcome, Phase, Stopped, Wanted};
use crate::scan::{self, Scan};
use crate::{ArrivalPages, ImageKey, Mover, Refusal, Sent, Source, locks, transfer};

/// A program that reads /proc or runs a short command is an obstacle for a moment only.
const SURVEYS_MAX: u32 = 3;
const SURVEY_PAUSE: Duration = Duration::from_millis(50);

/// A smaller rank has too little to send ahead.
const SCANNED_BYTES_MIN: u64 = 2 << 20;

/// The longest reason that a rank or a restorer may give.
pub const REASON_BYTES_MAX: u64 = 1024;

/// Room for as many mappings as Linux allows by default, each with a path of the greatest length.
const LIST_BYTES_MAX: u64 = 1 << 28;

/// A socket to a rank or restorer. Dropping this ends it for every copy, which wakes a blocked thread.
pub struct ImageSocket(pub UnixStream);

impl ImageSocket {
    /// The agent's end and the other.
    pub fn pair() -> io::Result<(ImageSocket, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        for end in [&ours, &theirs] {
            rustix::net::sockopt::set_socket_send_buffer_size(end, 1 << 20)?;
        }
        Ok((ImageSocket(ours), theirs))
    }

    /// Tells a restorer that its image is good. The socket may be full, and the restorer may be
    /// waiting for a served file, and so for the caller's thread.
    pub async fn accept(&self) -> io::Result<()> {
        self.write(vec![ACCEPTED]).await
    }

    async fn write(&self, bytes: Vec<u8>) -> io::Result<()> {
        let mut socket = self.0.try_clone()?;
        transfer::joined(tokio::task::spawn_blocking(move || socket.write_all(&bytes))).await
    }

    /// Reads one byte, and gives the descriptor that came with it.
    pub async fn read_descriptor(&self) -> io::Result<Option<OwnedFd>> {
        self.0.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(self.0.try_clone()?)?;
        let receive = || Ok(receive_descriptor(socket.as_fd())?);
        let file = socket.async_io(Interest::READABLE, receive).await;
        self.0.set_nonblocking(false).and(file)
    }

    /// Reads until there are `bytes_max` or the other end has closed.
    pub async fn read_up_to(&self, bytes_max: u64) -> io::Result<Vec<u8>> {
        self.0.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(self.0.try_clone()?)?;
        let mut bytes = Vec::new();
        // A process that exits with input unread resets the socket, after its last words.
        let _ = socket.take(bytes_max).read_to_end(&mut bytes).await;
        self.0.set_nonblocking(false)?;
        Ok(bytes)
    }
}

impl Drop for ImageSocket {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

/// A rank that its target has agreed to take.
#[derive(Clone, Debug, Default)]
pub struct Staged {
    known: Arc<Known>,
    /// The files and pages that went ahead of it.
    pub sent: Sent,
}

impl Mover {
    /// Surveys a running rank, and has the target at the other end of `stream` check it and fetch
    /// the mapped files that it lacks and the pages that are worth sending ahead. Those that it
    /// has in common with its group are looked for only if it `may_share` some.
    pub async fn stage(
        &self,
        image_key: ImageKey,
        source: &impl Source,
        may_share: bool,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<Staged, Refusal> {
        let (_, survey) = self.open(Phase::Stage, image_key, source, &mut stream).await?;
        let (pid, seed) = (source.pid(), Seed::of(image_key));
        let mut scan = None;
        let (has_company, arrival_pages) = (
            may_share && source.has_company(),
            source.arrival_pages().filter(ArrivalPages::is_telling),
        );
        if (has_company || arrival_pages.is_some()) && survey.bytes >= SCANNED_BYTES_MIN {
            let scanned =
                self.blocking(move |_| Scan::of(scan::rank_pid(pid), seed, arrival_pages)).await;
            scan = scanned.inspect_err(|error| tracing::debug!("cannot scan a rank: {error}")).ok();
        }
        let offer = scan.as_ref().map(|scan| scan.offer(has_company)).unwrap_or_default();
        protocol::write(&mut stream, &offer).await?;
        let wishes = protocol::read::<Wanted>(&mut stream).await??;
        if wishes.is_empty() {
            return Ok(Staged::default());
        }

        let mut sent = Sent::default();
        let invalid = || io::Error::from(io::ErrorKind::InvalidData);
        for position in wishes.files {
            let file =
                File::open(&survey.files.mapped.get(position).ok_or_else(invalid)?.local_path)?;
            sent += transfer::send_whole(file, &mut stream).await?;
        }
        sent += match (wishes.pages, scan) {
            (Some(positions), Some(scan)) => {
                transfer::send_whole(scan.supply(positions), &mut stream).await?
            }
            _ => transfer::send_whole(io::empty(), &mut stream).await?,
        };
        let held = protocol::read::<Held>(&mut stream).await??;
        let keys =
            held.into_iter().filter_map(|position| offer.keys.get(position).copied()).collect();
        let known = Arc::new(Known { seed, keys });
        if !known.keys.is_empty() {
            self.0.sent_ahead.insert((image_key.job, image_key.member), &known);
        }
        Ok(Staged { known, sent })
    }

    /// Stops the rank and copies it over a new stream. On success both copies wait, stopped.
    /// After a failure the rank may be stopped or running: [`release`](crate::release) it once the
    /// attempt is aborted.
    pub async fn prepare(
        &self,
        image_key: ImageKey,
        source: &impl Source,
        staged: Staged,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<Sent, Refusal> {
        let (surveyed, survey) = self.open(Phase::Prepare, image_key, source, &mut stream).await?;
        let Halted { socket: _socket, image, files, seat, .. } =
            self.stop(source, Purpose::Move).await?;
        let locked = files.locked.clone();
        let mut news = Stopped { manifest: None, standstill: seat.standstill() };
        // A container's own files travel with its description.
        if !surveyed.cover(&files) || source.container().await != Ok(None) {
            news.manifest = Some(self.describe(source, Survey { files, ..survey }, false).await?.0);
        }
        protocol::write(&mut stream, &news).await?;

        let (mut answers, mut stream) = tokio::io::split(stream);
        let sending = async {
            let image = transfer::send(image, staged.known, source, accept, &mut stream);
            let (sent, note) = tokio::try_join!(image, async { Ok(source.note().await) })?;
            seat.note_read();
            protocol::write(&mut stream, &note).await?;
            Ok(sent)
        };
        // A target that gives up answers early, and says why.
        let answer = async { protocol::read::<Outcome>(&mut answers).await? };
        let ((), sent) = tokio::try_join!(biased; answer, sending)?;
        // The new copy has joined each queue by now, perhaps in this kernel.
        self.blocking(move |_| locks::check_waiters(&locked, 1)).await.map(|()| sent)
    }

    /// Sends the first message of either phase, and returns the files as the rank listed them, and the survey
    /// that the message describes.
    async fn open(
        &self,
        phase: Phase,
        image_key: ImageKey,
        source: &impl Source,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> Result<(Files, Survey), Refusal> {
        let survey = self.survey(source).await?;
        let (files, locked) = (survey.files.clone(), survey.files.locked.clone());
        self.blocking(move |_| locks::check_waiters(&locked, 0)).await?;
        let (manifest, survey, _) = self.describe(source, survey, true).await?;
        protocol::write(stream, &Opening { phase, image_key, manifest }).await?;
        Ok((files, survey))
    }

    pub(crate) async fn survey(&self, source: &impl Source) -> Result<Survey, Refusal> {
        self.survey_by(source, async || source.survey().await).await
    }

    pub(crate) async fn survey_by(
        &self,
        source: &impl Source,
        ask: impl AsyncFn() -> io::Result<Vec<u8>>,
    ) -> Result<Survey, Refusal> {
        let survey = self.clear_survey(source, ask).await?;
        if source.is_at_home() {
            self.platform().admit_return(survey.needs)?;
        }
        Ok(survey)
    }

    /// What a rank needs of another node. The survey keeps only those files, with the mapped ones named as the
    /// agent reaches them. The served data that it has mapped comes last.
    pub(crate) async fn describe(
        &self,
        source: &impl Source,
        mut survey: Survey,
        runs: bool,
    ) -> Result<(Manifest, Survey, Vec<MappedFile>), Refusal> {
        let (files, container) = (&mut survey.files, source.container().await.map_err(Refusal)?);
        container.iter().try_for_each(|it| crate::container::name_from_outside(files, it))?;
        let open = files.open.iter().map(|file| &file.path);
        let paths =
            open.chain(files.mapped.iter().map(|file| &file.local_path)).chain([&files.directory]);
        let view = source
            .look_in_view(paths.filter(|path| !source.serves(path.as_ref())).cloned().collect())
            .await?;
        let unserved = |path: &std::ffi::OsString| {
            !source.serves(Path::new(path))
                && !matches!(view.get(path), Some(Shown::Target { .. } | Shown::Directory { .. }))
        };
        files.open.retain(|file| {
            unserved(&file.path) && !matches!(view.get(&file.path), Some(Shown::Code(_)))
        });
        // Code may be rebuilt while a snapshot still needs it.
        let is_served_data = |file: &mut MappedFile| {
            // A library may have only tables, as ICU's does.
            file.is_code |= !file.is_shared && is_library(file.path.as_ref());
            !file.is_code && !unserved(&file.local_path)
        };
        let mut served = Vec::from_iter(files.mapped.extract_if(.., is_served_data));
        files.readable.extend(served.iter().map(|file| file.path.clone()));
        if !unserved(&files.directory) {
            files.directory.clear();
        }
        let root = root_of(source);
        for file in files.mapped.iter_mut().chain(&mut served) {
            file.local_path = [root.as_ref(), &*file.local_path].join(OsStr::new(""));
        }
        self.blocking(move |shared| {
            let mut manifest = Manifest::describe(&survey, runs, &shared.store)?;
            manifest.container = container;
            Ok((manifest, survey, served))
        })
        .await
    }
}

/// What an agent puts before a rank's path, since the rank may see other files.
pub(crate) fn root_of(source: &impl Source) -> String {
    let pid = scan::rank_pid(source.pid());
    let root = format!("/proc/{}/root", monitored(pid).unwrap_or(pid));
    if std::fs::read_link(&root).is_ok() { root } else { String::new() }
}

/// A rank that stands still.
pub struct Halted {
    pub socket: ImageSocket,
    /// It can be read for as long as the socket is kept.
    pub image: UnixStream,
    pub files: Files,
    pub segments: Vec<Holding>,
    pub seat: Seat,
}

impl Mover {
    /// Freezes a rank.
    pub(crate) async fn stop(
        &self,
        source: &impl Source,
        purpose: Purpose,
    ) -> Result<Halted, Refusal> {
        let allowances = source.allowances().await;
        let mut seat = source.copy_group().seat(source.pid());
        let (socket, theirs) = ImageSocket::pair()?;
        (&socket.0).write_all(&[purpose as u8])?;
        source.freeze(theirs.into()).await.map_err(unreachable_rank)?;
        let mut segments = Holding::decode_all(&read_list(&socket, HOLDINGS).await?);
        socket.write(Role::encode_all(&seat.divide(self, &segments).await?)).await?;
        segments.retain(|holding| holding.vote().is_none());
        let files = Files::decode(&read_list(&socket, INVENTORY).await?).ok_or_else(vanished)?;
        // A socket may be newer than the survey.
        if let Some(cause) = files.forbidden_port(|port| allowances.may_miss(port)) {
            return Err(Refusal::new(cause));
        }
        seat.note_sealed();
        Ok(Halted { image: socket.0.try_clone()?, socket, files, segments, seat })
    }

    /// A survey that shows no obstacle.
    async fn clear_survey(
        &self,
        source: &impl Source,
        ask: impl AsyncFn() -> io::Result<Vec<u8>>,
    ) -> Result<Survey, Refusal> {
        let mut surveys = 0;
        loop {
            let answer = ask().await.map_err(unreachable_rank)?;
            let mut survey: Survey = codec::decode(&answer)?;
            if survey.obstacles.is_empty() {
                self.add_segments(&mut survey, source.pid(), source.copy_group().pids()).await;
            }
            surveys += 1;
            if let Some(obstacle) = survey.waiting_wrapper(source.pid()) {
                return Err(Refusal::new(obstacle));
            } else if survey.obstacles.is_empty() {
                return Ok(survey);
            } else if surveys == SURVEYS_MAX {
                return Err(Refusal::new(survey.obstacles.join(", and ")));
            }
            tokio::time::sleep(SURVEY_PAUSE).await;
        }
    }
}

/// Reads one of the lists that come ahead of an image, or the rank's reason for having none.
async fn read_list(socket: &ImageSocket, mark: [u8; 8]) -> Result<Vec<u8>, Refusal> {
    let start = socket.read_up_to(REFUSAL.len() as u64).await?;
    if start == REFUSAL {
        let reason = socket.read_up_to(REASON_BYTES_MAX).await?;
        return Err(Refusal::new(String::from_utf8_lossy(&reason)));
    }
    let length = socket.read_up_to(size_of::<u64>() as u64).await?.try_into();
    let length = length.map(u64::from_le_bytes).ok().filter(|&length| length <= LIST_BYTES_MAX);
    let length = length.filter(|_| start == mark).ok_or_else(vanished)?;
    let list = socket.read_up_to(length).await?;
    if list.len() as u64 == length { Ok(list) } else { Err(vanished()) }
}

fn vanished() -> Refusal {
    Refusal::new("it ended, or lost its agent, before it could be stopped")
}

/// Tells the rank that all of its image has been read, so that it waits to be released.
pub fn accept(mut image: UnixStream) -> io::Result<()> {
    let accepted = image.write_all(&[ACCEPTED]);
    accepted.map_err(|_| io::Error::other("the rank did not finish its image"))
}

fn unreachable_rank(error: io::Error) -> Refusal {
    Refusal::new(format_args!("it does not answer its agent: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn accepting_an_image_on_a_full_socket_leaves_the_thread_free() {
        let (mut socket, theirs) = ImageSocket::pair().unwrap();
        socket.0.set_nonblocking(true).unwrap();
        while socket.0.write(&[0; 4096]).is_ok() {}
        socket.0.set_nonblocking(false).unwrap();
        socket.0.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
        let theirs = ImageSocket(theirs);
        let accept = async { socket.accept().await.and(socket.0.shutdown(Shutdown::Write)) };
        let (accepted, read) = tokio::join!(biased; accept, theirs.read_up_to(u64::MAX));
        assert!(accepted.is_ok() && read.unwrap().ends_with(&[0, ACCEPTED]));
    }
}
