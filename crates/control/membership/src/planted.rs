//! Bugs that the simulator switches on, one at a time, to show that its checks can fail.
//!
//! Outside tests and without the `planted-bugs` feature, [`planted`] is the constant `false`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The leader decides without one domain's vote.
    SkipOneDomain,
    /// A domain that is on offer, and holds no rank, is not asked.
    OffersDoNotVote,
    /// A relay votes for its domain with one node unheard.
    FoldOneShort,
    /// Votes on one version of a job count for the next.
    KeepOldVotes,
    /// A frozen rank runs again before its move is decided.
    ReleaseUndecided,
    /// A restarted agent starts a founder that it does not find.
    StartAgain,
    /// A restarted agent believes a record of starts that is as old as its disk.
    StartsOnDisk,
    /// A move is done while the old copies still exist.
    DoneWithResidue,
    /// Leavers may exit before they have accounted for their messages.
    DismissUndrained,
    /// A node is lost on the word of one relay, while another hears it.
    OneWitness,
    /// Epochs are forgotten while a founder that has not called `MPI_Init` needs them.
    ForgetTooSoon,
    /// A restarted registrar believes its own disk.
    TrustOwnDisk,
    /// A snapshot counts as safe before its holders have their images.
    SavedTooSoon,
    /// Files are taken back while a rank of the old timeline may still write.
    UndoBesideOldRanks,
    /// A restored rank that spawns again gets the answer that it got before the rollback.
    KeepSpawnAnswers,
    /// A restored rank adopts the epochs that its rollback abandoned.
    AdoptAbandonedEpochs,
    /// Frames of an earlier timeline are delivered.
    HearOldFrames,
    /// A rank that has yet to be copied gets the frames of one that runs ahead of the mark.
    HearEarlyFrames,
    /// The console takes the output of an earlier timeline.
    HearOldOutput,
    /// A job is recalled only when its burst's time or money is spent.
    RecallAtTheEnd,
    /// An alarm leaves the log while its program runs.
    ToldTooSoon,
    /// A spawn drops the job's snapshots.
    SpawnDropsSnapshots,
    /// Ranks run again before all of them are restored.
    ResumeTooSoon,
    /// A standby replaces a console that is still heard.
    ReplaceLiveConsole,
    /// Ranks run on after the snapshot that carries their move, as after any other.
    RunInTransit,
    /// A restarted agent rebuilds a mover from an arriving image before the log names its new life.
    RestoreUnnamed,
    /// A node that cannot take an image makes the job give its snapshot up.
    BlameSnapshotForNode,
    /// An ending drops the job's snapshots, unless it is one of a few that shelve them.
    DropByDefault,
    /// A node that keeps a shelved job's images may be switched off.
    StopKeepers,
    /// A drained holder goes as long as the snapshots are just whole without it.
    IgnoreMargin,
    /// A drained owner goes, though the snapshot needs a file of its disk.
    ForgetNeededOwners,
    /// A holder that a rollback has given up is called free, though the job may yet be shelved on it.
    ShelveOnFreedHolders,
    /// A snapshot in progress does without any number of holders.
    StrikeWithoutMargin,
    /// An owner leaves a snapshot in progress before the other holders have its images.
    StrikeOwnerTooSoon,
    /// Or it takes along its word that its ranks were tied.
    ForgetTiesOfStruck,
    /// A drain begins on a node that is in another.
    OverlapOnOneNode,
    /// A drain's movers run again when any later drain is decided.
    ReleaseWithOtherDrain,
    /// Drains that settle together each count on the others' nodes for their margin.
    ShareOneMargin,
    /// Ranks that were warned of one drain's moves are not warned of the next one's.
    ReuseWarning,
    /// A snapshot counts as safe while its holders have it only in memory.
    SafeInMemory,
    /// One that is being written becomes safe however many holders it has lost.
    WriteWithoutMargin,
    /// A snapshot in memory takes the place of the safe one.
    MemoryReplacesSafe,
    /// A rollback to memory gives up nodes without which no safe snapshot is left.
    GiveSafeUpForMemory,
}

#[cfg(any(test, feature = "planted-bugs"))]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// Chooses the bug for everything on this thread.
#[cfg(any(test, feature = "planted-bugs"))]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(any(test, feature = "planted-bugs"))]
pub fn planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(any(test, feature = "planted-bugs")))]
#[inline(always)]
pub fn planted(_: Bug) -> bool {
    false
}

#[cfg(any(test, feature = "planted-bugs"))]
pub(crate) fn is_any_planted() -> bool {
    PLANTED.get().is_some()
}

#[cfg(not(any(test, feature = "planted-bugs")))]
pub(crate) fn is_any_planted() -> bool {
    false
}
