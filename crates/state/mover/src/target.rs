//! The half of a move that runs where the rank is going.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use causeway_checkpoint::carrier::{self, ASK, OFFER, PAGE, READY, SPARE, Taken};
use causeway_checkpoint::{SystemVUse, WAITING};
use causeway_program_store::{SHIPPED_BYTES_MAX, Store};
use causeway_watch::container::Container;
use causeway_wire::MemberId;
use causeway_wire::local::TICKET_VARIABLE;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::arrival_pages::Inspector;
use crate::manifest::{Entry, Found, Manifest};
use crate::pages::{Offer, Seed};
use crate::protocol::{self, Held, Opening, Outcome, Phase, Stopped, Wanted, Wishes};
use crate::scan::OFFERED_PAGES_MAX;
use crate::source::{ImageSocket, REASON_BYTES_MAX};
use crate::{
    ArrivalPages, Arrivals, ImageKey, Mover, Refusal, Restorer, Shared, Target, locks, memory,
    transfer,
};

/// How long a refusal waits for the source to read it.
const FAREWELL: Duration = Duration::from_secs(5);

/// What one incoming stream came to.
#[derive(Debug)]
pub enum Served {
    /// A stage request was answered. The source reports the outcome.
    Checked,
    /// The new copy is whole, and waits to be released or killed.
    Arrived(ImageKey, ArrivalPages),
    /// The image did not arrive. A restorer that was started exits by itself.
    Failed(ImageKey, Refusal),
}

impl Mover {
    /// Answers one stream that a source opened, for either phase.
    pub async fn serve(
        &self,
        target: &impl Target,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<Served> {
        let Opening { phase, image_key, manifest } = protocol::read(&mut stream).await?;
        let checked = self.check(target, image_key, manifest).await;
        if phase == Phase::Stage {
            // Both of a stage's answers give a refusal in the same bytes.
            if let Err(refusal) =
                async { self.stage_arrival(image_key, checked?, &mut stream).await }.await
            {
                protocol::write(&mut stream, &Outcome::Err(refusal)).await?;
            }
            take_leave(stream).await;
            return Ok(Served::Checked);
        }
        let outcome = match checked {
            Ok(checked) => self.restore(target, image_key, checked, &mut stream).await,
            Err(refusal) => Err(refusal),
        };
        // Whether the source hears this changes nothing about the copy here.
        let _ = protocol::write(&mut stream, &outcome.as_ref().map(drop)).await;
        match outcome {
            Ok(inspector) => {
                Ok(Served::Arrived(image_key, self.blocking(|_| inspector.finish()).await))
            }
            Err(refusal) => {
                take_leave(stream).await;
                Ok(Served::Failed(image_key, refusal))
            }
        }
    }

    pub(crate) async fn check(
        &self,
        target: &impl Target,
        image_key: ImageKey,
        mut manifest: Manifest,
    ) -> Result<Checked, Refusal> {
        let arrivals = target.admit(image_key).await.map_err(Refusal)?;
        self.platform().admit(manifest.needs)?;
        if !self.0.allows_tracing {
            return Err(Refusal::new(
                "it could never leave the target, which forbids ptrace; set \
                 kernel.yama.ptrace_scope to at most 1 there, and restart the agent",
            ));
        }
        manifest.forget(|path| target.serves(image_key.job, path));
        let is_served = |entry: &Entry| target.serves(image_key.job, entry.path.as_ref());
        let served: Vec<_> = manifest.mapped.iter().map(is_served).collect();
        // Served code is mapped from the store, so home need not be asked about what is there already.
        let list_unknown = move |shared: &Shared| {
            let each = manifest.mapped.iter().zip(&served);
            let stored = each.filter(|(it, served)| **served && it.is_stored_code(&shared.store));
            let stored = HashSet::<_>::from_iter(stored.map(|(entry, _)| &entry.path));
            let mut paths = manifest.paths();
            paths.retain(|path| !stored.contains(path));
            (paths, manifest, served)
        };
        let (paths, manifest, served) = self.blocking(list_unknown).await;
        let view = target.look_in_view(image_key.job, paths).await?;
        self.blocking(move |shared| {
            let mut found = manifest.check(&shared.store, &view)?;
            let each = manifest.mapped.iter().zip(&mut found).zip(served);
            for ((entry, found), _) in each.filter(|(_, is_served)| *is_served) {
                // The view or a snapshot has fetched the code. A copy never waits for home, or changes with its file.
                match entry.stored(&shared.store) {
                    Some(place) if entry.is_code => *found = Found::Shipped(place),
                    _ if entry.is_shipped() => {}
                    _ => *found = Found::Same,
                }
            }
            Ok(Checked {
                arrivals,
                bytes: manifest.bytes,
                system_v: manifest.needs.system_v,
                locked: manifest.locked,
                container: manifest.container,
                mapped: manifest.mapped.into_iter().zip(found).collect(),
            })
        })
        .await
    }

    async fn stage_arrival(
        &self,
        image_key: ImageKey,
        checked: Checked,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Outcome {
        let (arrivals, member) = (checked.arrivals.clone(), image_key.member);
        let available = self.blocking(|_| memory::available_bytes()).await;
        checked.reserve(member, available)?;
        let (files, entries): (Vec<_>, Vec<_>) = checked.missing()?.into_iter().unzip();

        let mut offer: Offer = protocol::read(stream).await?;
        offer.keys.truncate(OFFERED_PAGES_MAX);
        let offer = Arc::new(offer);
        let share = arrivals.offer(member, offer.clone(), available).await;
        let wishes = Wishes { files, pages: share.map(<[_]>::to_vec) };
        let is_done = wishes.is_empty();
        protocol::write(stream, &Wanted::Ok(wishes)).await?;
        if is_done {
            return Ok(());
        }

        for entry in entries {
            let path = PathBuf::from(&entry.path);
            self.fetch(entry, stream).await.map_err(|error| {
                Refusal::new(format_args!("cannot ship {}: {error}", path.display()))
            })?;
        }
        let bytes_max = (share.unwrap_or_default().len() * PAGE) as u64;
        transfer::receive(stream, Arc::default(), arrivals.intake(Seed::of(image_key)), bytes_max)
            .await?;
        let held = if share.is_some() { arrivals.held(member, offer).await } else { Vec::new() };
        Ok(protocol::write(stream, &Held::Ok(held)).await?)
    }

    pub(crate) async fn fetch(
        &self,
        entry: Entry,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        let content = entry.content.ok_or(io::ErrorKind::InvalidData)?;
        let file = self.blocking(|shared| shared.store.incoming()).await?;
        let file = transfer::receive(stream, Arc::default(), file, content.size).await?;
        self.blocking(move |shared| shared.store.keep(file, entry.path.as_ref(), content)).await
    }

    async fn restore(
        &self,
        target: &impl Target,
        image_key: ImageKey,
        mut checked: Checked,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<Inspector<UnixStream>, Refusal> {
        let Stopped { manifest, standstill } = protocol::read(stream).await?;
        if let Some(manifest) = manifest {
            checked = self.check(target, image_key, manifest).await?;
        }
        let (pool, locked) = (checked.arrivals.pool.clone(), checked.locked.clone());
        let deliver = async |socket| {
            let inspector =
                transfer::receive(stream, pool, Inspector::new(socket), u64::MAX).await?;
            Ok((inspector, protocol::read(stream).await?))
        };
        let taken = checked.arrivals.date(Duration::ZERO, standstill);
        let inspector =
            self.run_restorer(target, image_key, (checked, taken), deliver, drop).await?;
        self.blocking(move |_| locks::check_waiters(&locked, 1)).await.map(|()| inspector)
    }

    fn restorer_arguments(&self, checked: Checked, taken: Taken) -> Result<Vec<OsString>, Refusal> {
        let replacements = checked.mapped.into_iter().filter_map(|(entry, found)| match found {
            Found::Same => None,
            Found::SameOr(spare) => {
                Some(Ok((entry.path, OsString::from_iter([SPARE.as_ref(), spare.as_os_str()]))))
            }
            Found::InPlace => Some(Ok((entry.path.clone(), entry.path))),
            Found::Shipped(place) => Some(Ok((entry.path, place.into()))),
            Found::Missing => Some(Err(Refusal::new(format_args!(
                "it has only just mapped {}, which the target lacks; try again",
                entry.path.display()
            )))),
        });
        let replacements: Vec<_> = replacements.collect::<Result<_, _>>()?;
        Ok(carrier::restorer_arguments(
            (self.platform().mode(), checked.system_v),
            TICKET_VARIABLE,
            taken,
            replacements,
        ))
    }

    /// Makes a new copy. `deliver` writes the image to the socket, and gives the source's note too.
    pub(crate) async fn run_restorer<T>(
        &self,
        target: &impl Target,
        image_key: ImageKey,
        (checked, taken): (Checked, Taken),
        deliver: impl AsyncFnOnce(UnixStream) -> io::Result<(T, Vec<u8>)>,
        report_wait: impl Fn(String),
    ) -> Result<T, Refusal> {
        let container = checked.container.clone();
        let (arrivals, arguments) =
            (checked.arrivals.clone(), self.restorer_arguments(checked, taken)?);
        let (socket, theirs) = ImageSocket::pair()?;
        let restorer = Restorer {
            program: self.0.restorer.clone(),
            arguments,
            container,
            image: theirs.into(),
        };
        target.start(image_key, restorer).await.map_err(|error| {
            Refusal::new(format_args!("the target cannot start a process: {error}"))
        })?;

        let delivered = match deliver(socket.0.try_clone()?).await {
            Ok((outcome, note)) => {
                target.take_note(image_key, note).await.map_err(Refusal::new)?;
                socket.accept().await.map(|()| outcome)
            }
            Err(error) => Err(error),
        };
        let _ = socket.0.shutdown(Shutdown::Write);
        let mut answer = socket.read_up_to(1).await?;
        while let [request @ (WAITING | OFFER | ASK)] = answer[..] {
            match request {
                WAITING => report_wait(read_cause(&socket).await?.0),
                _ => arrivals.exchange.serve(request, &socket).await?,
            }
            answer = socket.read_up_to(1).await?;
        }
        answer.extend(socket.read_up_to(REASON_BYTES_MAX).await?);
        let restorer_left = |error: &io::Error| {
            matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset)
        };
        match (delivered, &answer[..]) {
            (Ok(outcome), [READY]) => Ok(outcome),
            (Err(error), _) if !restorer_left(&error) => Err(error.into()),
            (_, []) => Err(match target.start_failure(image_key).await {
                Some(cause) => Refusal::new(format_args!("its new copy could not start: {cause}")),
                None => Refusal::new("its new copy died on the target, perhaps for lack of memory"),
            }),
            (_, reason) => Err(Refusal::new(String::from_utf8_lossy(reason))),
        }
    }
}

async fn read_cause(socket: &ImageSocket) -> io::Result<Refusal> {
    let mut cause = Vec::new();
    while cause.len() < REASON_BYTES_MAX as usize
        && let [byte @ 1..=u8::MAX] = socket.read_up_to(1).await?[..]
    {
        cause.push(byte);
    }
    Ok(Refusal::new(String::from_utf8_lossy(&cause)))
}

/// Lets a source that may still be sending read its answer, which dropping the stream could discard.
async fn take_leave(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let drain = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(FAREWELL, drain).await;
}

/// A manifest that this node can meet.
pub(crate) struct Checked {
    pub arrivals: Arc<Arrivals>,
    bytes: u64,
    system_v: SystemVUse,
    locked: Vec<OsString>,
    container: Option<Container>,
    mapped: Vec<(Entry, Found)>,
}

impl Checked {
    /// Counts the rank against the node's `available` memory.
    pub fn reserve(&self, member: MemberId, available: u64) -> Result<(), Refusal> {
        self.arrivals.reserve(member, self.bytes, available)
    }

    /// A move is refused if a mapped file loses its name meanwhile. A rollback has the snapshot's copy.
    pub fn add_spares(&mut self, store: &Store) {
        for (entry, found) in self.mapped.iter_mut().filter(|(_, found)| *found == Found::Same) {
            *found = entry.stored(store).map_or(Found::Same, Found::SameOr);
        }
    }

    /// The files to fetch, and their positions in the manifest.
    fn missing(self) -> Result<Vec<(usize, Entry)>, Refusal> {
        let missing =
            self.mapped.into_iter().enumerate().filter(|(_, (_, found))| *found == Found::Missing);
        let missing: Vec<_> = missing.map(|(position, (entry, _))| (position, entry)).collect();
        let sizes = missing.iter().filter_map(|(_, entry)| Some(entry.content?.size));
        if sizes.fold(0, u64::saturating_add) <= SHIPPED_BYTES_MAX {
            return Ok(missing);
        }
        Err(Refusal::new(format_args!(
            "the target lacks more than {} GiB of the files that it maps, such as {}",
            SHIPPED_BYTES_MAX >> 30,
            missing[0].1.path.display()
        )))
    }
}
