//! Starts ranks' keepers, and hears what they say.

use crate::console::{STANDING_SERVICE, ToConsole};
use crate::job::mount::Mount;
use crate::job::processes::{Process, Processes, Tag};
use crate::job::scope::{RECONNECT_DELAY, Scope};
use crate::job::terminal::Terminal;
use crate::state::{Kept, State};
use causeway_keeper::{FromKeeper, Keeper, Launch, Report, ToKeeper};
use causeway_membership::{Bookmark, CopyId, Exit};
use causeway_wire::codec;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

/// How long a starting agent waits for its keepers' tags. They renew lost sockets in a tenth of it.
const RECALL_TIME_MAX: Duration = Duration::from_millis(2500);

/// A busy node's relays seem silent for less. With the time to notice, it stays under the 3 s in which no node is given up.
const CUT_MIN: Duration = Duration::from_millis(750);

/// What running ranks' keepers know of the log. With an empty or old disk, an agent would otherwise
/// believe a relay that has not heard of those ranks, and kill them.
pub async fn recall_bookmarks(state: &State) -> std::io::Result<Vec<Bookmark>> {
    let recall = async |socket: &std::path::PathBuf| {
        let tag = tokio::time::timeout(RECALL_TIME_MAX, causeway_keeper::living_tag(socket)).await;
        Some(codec::decode::<Tag>(&tag.ok()??).ok()?.bookmark)
    };
    let found = futures::future::join_all(state.running_keepers()?.iter().map(recall)).await;
    Ok(found.into_iter().flatten().collect())
}

/// Passes on what keepers say, to the table of processes and to the console.
pub struct Keepers {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    mount: Rc<Mount>,
    terminal: Rc<Terminal>,
}

impl Keepers {
    pub fn new(
        scope: &Rc<Scope>,
        processes: &Rc<Processes>,
        mount: &Rc<Mount>,
        terminal: &Rc<Terminal>,
    ) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            mount: mount.clone(),
            terminal: terminal.clone(),
        })
    }

    pub fn dismiss(&self, copy: CopyId, process: &Process) {
        process.send(ToKeeper::Quit);
        Keeper::remove_socket(&self.socket(copy));
    }

    fn socket(&self, copy: CopyId) -> std::path::PathBuf {
        self.scope.node.state.keeper_socket(self.scope.id, Kept::Rank(copy))
    }

    /// Whether an earlier life of the agent died as it started this copy's keeper, which is gone.
    fn is_unstarted(&self, copy: CopyId) -> bool {
        self.processes.table().get(&copy).is_some_and(|process| process.unknown)
            && self.scope.node.starts.is_unlaunched(self.scope.id, copy)
    }

    /// Starts a listed process under a keeper, unless it was killed meanwhile.
    pub fn start(
        self: &Rc<Self>,
        copy: CopyId,
        mut launch: Launch,
        extra: Option<OwnedFd>,
        input_offset: Option<u64>,
    ) {
        let socket = self.socket(copy);
        self.processes.with(copy, |process| {
            if process.has_ended() {
                return;
            }
            let source = self
                .scope
                .known_replica()
                .and_then(|job| self.processes.seat_elsewhere(&job, copy));
            process.retag(|tag| {
                (tag.bookmark, tag.source) = (self.scope.node.follower.bookmark(), source)
            });
            if process.tag().restored && causeway_mover::needs_ipc_namespace(&launch.arguments) {
                let arrival = (self.scope.id, copy.made_by, process.tag().instances.host());
                let name = causeway_wire::Digest::default()
                    .chain(&(self.scope.node.state.directory(), arrival));
                let digits =
                    codec::encode(&name).into_iter().take(16).map(|byte| format!("{byte:02x}"));
                launch.ipc_namespace = Some(format!("causeway-ipc-{}", String::from_iter(digits)));
            }
            (launch.tag, launch.needs_agent) = (codec::encode(process.tag()), true);
            let keeper = self.scope.node.starts.note(self.scope.id, copy).and_then(|permit| {
                launch.permit = permit;
                Keeper::start(&socket, launch, extra, self.listener(copy))
            });
            match keeper {
                Ok(keeper) => {
                    process.set_keeper(keeper);
                    input_offset.inspect(|&offset| process.send(ToKeeper::InputFrom(offset)));
                }
                Err(error) => {
                    process.end(Exit::NotStarted(format!("cannot start its keeper: {error}")))
                }
            }
        });
    }

    /// Takes over a process from an earlier life of the agent.
    pub fn recover(self: &Rc<Self>, copy: CopyId) {
        let mount = self.mount.clone();
        // All that a rank says or prints, and its end, waits for its writes.
        let keeper = Keeper::find_after(
            async move { mount.until_fence_is_known().await },
            self.socket(copy),
            self.listener(copy),
        );
        self.processes.table_mut().insert(copy, Process::found(keeper));
    }

    fn listener(self: &Rc<Self>, copy: CopyId) -> impl Fn(Report) + use<> {
        let job = Rc::downgrade(self);
        move |report| {
            job.upgrade().into_iter().for_each(|job| job.hear_keeper(copy, report.clone()))
        }
    }

    /// A rank's `close` does not wait for home, so its end does. It has not succeeded if a write was lost.
    fn finish_writing(self: &Rc<Self>, copy: CopyId) {
        let (job, changes) = (self.clone(), self.mount.changes_so_far());
        self.scope.spawn(async move {
            let are_home = changes.settled().await;
            if !are_home {
                job.processes.note_unsettled(copy);
            }
            job.processes.with(copy, |process| process.finish_writing(are_home));
        });
    }

    /// A node that no relay hears is given up, and may still reach the job's disk.
    pub async fn tell_of_cuts(self: Rc<Self>) {
        let mut reach = self.scope.node.mesh.reach();
        let is_elastic = self.scope.replica().await.spec().settings.elastic;
        while is_elastic && reach.wait_for(|it| it.relays.is_empty()).await.is_ok() {
            let is_back = reach.wait_for(|it| !it.relays.is_empty());
            if tokio::time::timeout(CUT_MIN, is_back).await.is_err() {
                self.processes.tell_keepers(ToKeeper::CutOff);
            }
        }
    }

    /// This node's own copy of the log may be as old as the pause.
    fn confirm_standing(self: &Rc<Self>, copy: CopyId, pause: u32) {
        let job = self.clone();
        self.scope.spawn(async move {
            let ask = async |console| job.scope.ask_console::<()>(console, STANDING_SERVICE).await;
            while job.scope.with_console(ask).await.is_err() {
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
            job.processes.with(copy, |process| process.send(ToKeeper::Confirm(pause)));
        });
    }

    fn hear_keeper(self: &Rc<Self>, copy: CopyId, report: Report) {
        match report {
            Some(FromKeeper::Output(chunk)) => {
                return self.terminal.tell(ToConsole::Output(copy, chunk));
            }
            Some(FromKeeper::InputWanted(offset)) => {
                return self.terminal.tell(ToConsole::InputWanted(copy, offset));
            }
            Some(FromKeeper::Finished) if self.mount.fence().is_some() => {
                return self.finish_writing(copy);
            }
            Some(FromKeeper::Signalled) => {
                return self.scope.node.keeper_signalled.set(Some(tokio::time::Instant::now()));
            }
            Some(FromKeeper::Terminated(count)) => {
                return self.processes.hear_sigterms(copy, count);
            }
            Some(FromKeeper::Paused(pause)) => return self.confirm_standing(copy, pause),
            None if self.is_unstarted(copy) => {
                Keeper::remove_socket(&self.socket(copy));
                self.processes.table_mut().remove(&copy);
                return self.scope.touch();
            }
            None => self.processes.lose_keeper(copy),
            _ => {}
        }
        let greets = matches!(report, Some(FromKeeper::Hello { .. }));
        let ends = matches!(report, None | Some(FromKeeper::Ended(_)));
        self.processes.with(copy, |process| process.hear_keeper(report));
        if greets {
            self.terminal.report_pid(copy);
            self.processes.watch_wrapped_rank(copy);
        }
        if ends {
            self.scope.node.demand_changed.notify_one();
        }
    }
}
