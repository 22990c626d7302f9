//! A rank's runtime: the library's one lock, its background thread, and its link to the agent.
#![allow(unused_variables, dead_code)]

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

pub use causeway_delivery::{
    Buffer, Claim, Completion, Envelope, Failure, Label, Mode, Pattern, Returned, Token,
};
use causeway_wire::local::{Notice, SpawnPart, Stage, Welcome};
use causeway_wire::{Change, DomainId, MemberId, RankMap, WorldId};

/// The job clock: time since this rank started. It needs no lock, and never goes back, even in a move.
pub fn now() -> Duration {
    todo!()
}

/// The state above the endpoint. It lives under the same lock.
pub trait Layer: Send + 'static {
    type Buffer: Buffer;

    /// Takes completions, epochs and returned messages, and advances whatever waited for them. It runs
    /// after every poll that changed something, on the program's threads and on the background thread.
    fn progress(&mut self, endpoint: &mut Endpoint<Self::Buffer>, background: bool);

    /// The call that the program is blocked in, for `causeway status`.
    fn waits(&self) -> Option<String> {
        None
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(String);

/// The lock and the background thread. It lasts as long as the process.
pub struct Runtime<L: Layer>(PhantomData<fn() -> L>);

impl<L: Layer> Runtime<L> {
    /// Greets the agent that the environment's ticket names; without a ticket, makes a job of one rank.
    /// `build` runs once the first map is known, or for a joiner, which has none yet, once it is welcomed.
    pub fn start(
        build: impl FnOnce(&mut Endpoint<L::Buffer>) -> L,
    ) -> Result<&'static Self, StartError> {
        todo!()
    }

    pub fn lock(&self) -> Guard<'_, L> {
        todo!()
    }
}

/// What the lock protects.
pub struct Locked<L: Layer> {
    pub layer: L,
    pub endpoint: Endpoint<L::Buffer>,
}

pub struct Guard<'a, L: Layer>(&'a mut Locked<L>);

impl<L: Layer> std::ops::Deref for Guard<'_, L> {
    type Target = Locked<L>;
    fn deref(&self) -> &Locked<L> {
        self.0
    }
}

impl<L: Layer> std::ops::DerefMut for Guard<'_, L> {
    fn deref_mut(&mut self) -> &mut Locked<L> {
        self.0
    }
}

impl<L: Layer> Guard<'_, L> {
    /// One round of progress, for `MPI_Test` and `MPI_Iprobe`. Returns whether anything happened.
    pub fn poll(&mut self) -> bool {
        todo!()
    }

    /// Drives progress until `ready` gives a value. Other threads get the lock meanwhile.
    pub fn wait_until<T>(
        &mut self,
        ready: impl FnMut(&mut L, &mut Endpoint<L::Buffer>) -> Option<T>,
    ) -> T {
        todo!()
    }

    /// Runs `call` without the lock, for a callback into the program.
    pub fn unlocked<T>(&mut self, call: impl FnOnce() -> T) -> T {
        todo!()
    }
}

/// An epoch after the first that this rank saw.
#[derive(Clone, Debug)]
pub struct Adopted {
    pub map: Arc<RankMap>,
    /// `None` for the map that admits a joiner.
    pub change: Option<Change>,
}

/// Messages and membership, as one rank sees them.
pub struct Endpoint<B>(PhantomData<B>);

impl<B: Buffer> Endpoint<B> {
    /// Starts a send. A completion that is not returned here comes from `next_completion`.
    pub fn send(
        &mut self,
        to: MemberId,
        label: Label,
        buffer: B,
        mode: Mode,
        token: Token,
    ) -> Option<Completion<B>> {
        todo!()
    }
    /// Sends borrowed bytes if that can complete at once. On `false` nothing happened: use `send`.
    pub fn try_send(&mut self, to: MemberId, label: Label, bytes: &[u8], mode: Mode) -> bool {
        todo!()
    }
    /// Posts a receive. A completion that is not returned here comes from `next_completion`.
    pub fn receive(&mut self, pattern: Pattern, buffer: B, token: Token) -> Option<Completion<B>> {
        todo!()
    }
    /// The first waiting message that fits. Fails if the named source has gone and none is left.
    pub fn probe(&mut self, pattern: Pattern) -> Result<Option<Envelope>, Failure> {
        todo!()
    }
    /// As `probe`, and sets the message aside for `receive_claimed`.
    pub fn claim(&mut self, pattern: Pattern) -> Result<Option<Claim>, Failure> {
        todo!()
    }
    pub fn receive_claimed(
        &mut self,
        claim: Claim,
        buffer: B,
        token: Token,
    ) -> Option<Completion<B>> {
        todo!()
    }
    /// Ends with `failure` each unmatched receive that `chosen` picks. Completions come from `next_completion`.
    pub fn fail_receives(&mut self, failure: Failure, chosen: impl FnMut(Token, &Pattern) -> bool) {
        todo!()
    }
    /// Withdraws a receive that has not matched yet.
    pub fn cancel(&mut self, token: Token) -> Option<Completion<B>> {
        todo!()
    }
    pub fn next_completion(&mut self) -> Option<Completion<B>> {
        todo!()
    }
    pub fn next_returned(&mut self) -> Option<Returned> {
        todo!()
    }

    pub fn member(&self) -> MemberId {
        todo!()
    }
    /// The newest welcome: settings, origin, node name.
    pub fn welcome(&self) -> &Welcome {
        todo!()
    }
    /// The newest epoch. A joiner has none until it is admitted.
    pub fn map(&self) -> Option<&Arc<RankMap>> {
        todo!()
    }
    /// Each epoch that arrived after `Runtime::start`'s `build`, in order.
    pub fn next_epoch(&mut self) -> Option<Adopted> {
        todo!()
    }
    pub fn notice(&self) -> &Notice {
        todo!()
    }
    /// The domains that cannot be reached now.
    pub fn cut(&self) -> &[DomainId] {
        todo!()
    }
    /// Tells the agent `Running`, `Waiting`, `Gathered` or `Aborted`, before it returns.
    pub fn set_stage(&mut self, stage: Stage) {
        todo!()
    }
    /// Says `Finalizing` once all that was sent is confirmed, and leaves if an epoch then names this
    /// rank. Wait for `notice().dismissed`.
    pub fn finalize(&mut self) {
        todo!()
    }
    /// For a leaver: seals, returns unmatched messages, and says `Drained` once all is confirmed.
    /// Wait for `notice().dismissed`, then report what `next_returned` still gives.
    pub fn leave(&mut self) {
        todo!()
    }
    /// Asks for a new world, and gives the serial to ask `spawned` about.
    pub fn spawn(&mut self, parts: Vec<SpawnPart>, greeting: Vec<u8>) -> u32 {
        todo!()
    }
    pub fn spawned(&mut self, serial: u32) -> Option<Result<WorldId, String>> {
        todo!()
    }
}
