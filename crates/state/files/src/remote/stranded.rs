//! Lets an agent die in the middle of a call to the mount.
//!
//! The kernel holds a thread, even a killed one, until its request is answered. That thread holds
//! the agent's sockets and its state lock, and the answer needs an agent, so no other could start.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_watch::ProcessStatus;
use fuser::Request as Caller;

/// A process that cannot finish dying gives no event.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// The last request of each thread, answered or not.
#[derive(Default)]
pub struct LastRequests(Mutex<HashMap<u32, u64>>);

impl LastRequests {
    pub fn note(&self, caller: &Caller) {
        self.0.lock().unwrap().insert(caller.pid(), caller.request_id().0);
    }

    /// Fails the calls of the `agent` of the moment, through the FUSE `device`, whenever it is dying.
    pub async fn release(self: Arc<Self>, agent: impl Fn() -> i32, mut device: File) {
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            for request in self.take_stranded(agent()) {
                // The kernel refuses a second answer, which is all that can go wrong.
                let _ = device.write(&interruption(request));
            }
        }
    }

    /// Forgets those of other processes, and gives up those of `process` if it is dying.
    fn take_stranded(&self, process: i32) -> Vec<u64> {
        let is_dying = is_dying(process);
        let mut requests = self.0.lock().unwrap();
        requests.retain(|thread, _| Path::new(&format!("/proc/{process}/task/{thread}")).exists());
        requests.extract_if(|_, _| is_dying).map(|(_, request)| request).collect()
    }
}

/// Whether its first thread has ended, or cannot act on a `SIGKILL`.
fn is_dying(process: i32) -> bool {
    ProcessStatus::read(process as u32).is_ok_and(|status| {
        status.is_in_state(&['Z'])
            || ["SigPnd", "ShdPnd"].iter().any(|set| status.has_signal(set, libc::SIGKILL))
    })
}

/// The kernel's `fuse_out_header`: length, error and request.
fn interruption(request: u64) -> Vec<u8> {
    [&16u32.to_ne_bytes()[..], &(-libc::EINTR).to_ne_bytes(), &request.to_ne_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::os::fd::AsFd;
    use std::sync::mpsc;

    use causeway_fence::Fence;
    use causeway_wire::{JobId, Timeline};
    use fuser::{INodeNo, ReplyEntry};

    use super::*;
    use crate::remote::{Agent, Front, Reader, Session, Volume, self_calls};

    /// Hands each lookup's reply to the test, which does not send it.
    struct Silent(mpsc::Sender<ReplyEntry>);

    impl fuser::Filesystem for Silent {
        fn lookup(&self, _: &Caller, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
            self.0.send(reply).unwrap();
        }
    }

    fn idle_volume() -> Arc<Volume> {
        let state = tempfile::tempdir().unwrap();
        let fence = Fence::create(&state.path().join("fence")).unwrap();
        let agent = Arc::new(Agent::new(JobId(1), &state.path().join("socket")).unwrap());
        let (session, reader) =
            (Session::new(fence.into(), Timeline::default(), agent.clone()), Reader::new(agent));
        let (runtime, self_calls) =
            (tokio::runtime::Handle::current(), (self_calls::channel().0, 0));
        Volume::new("/".into(), Default::default(), session, reader, runtime, self_calls)
    }

    #[tokio::test]
    async fn an_agent_that_is_killed_in_a_call_ends_and_a_live_one_waits() {
        let (root, requests) = (tempfile::tempdir().unwrap(), Arc::<LastRequests>::default());
        let (asked, replies) = mpsc::channel();
        let filesystem =
            Front { filesystem: Silent(asked), requests: requests.clone(), volume: idle_volume() };
        let session = fuser::Session::new(filesystem, root.path(), &Default::default()).unwrap();
        let device = session.as_fd().try_clone_to_owned().unwrap().into();
        let _mount = session.spawn().unwrap();
        let mut agent =
            std::process::Command::new("stat").arg(root.path().join("file")).spawn().unwrap();
        let (_unsent, process) = (replies.recv().unwrap(), agent.id() as i32);
        assert!(requests.take_stranded(process).is_empty());
        agent.kill().unwrap();
        tokio::spawn(requests.release(move || process, device));
        let end = tokio::task::spawn_blocking(move || agent.wait()).await.unwrap().unwrap();
        assert_eq!(end.code(), None);
    }
}
