//! Holds a call back, a mount's or a direct node's, until the leases in its way have been returned.

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use causeway_wire::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Server;
use super::leases::{Pass, SessionId};
use super::session::Session;
use crate::protocol::{Call, Request};
use crate::watchlist::{Inquiry, Survey, Touch};

/// How long a call that a rank waits for may hold up its session's other calls. The mount then makes it again.
const PATIENCE: Duration = Duration::from_millis(200);

/// The least time between two watchlists for one node, so that many new leases share a survey.
const WATCHLIST_PAUSE: Duration = Duration::from_millis(100);

impl Server {
    /// Gives the call once it may run, or else one that postpones it.
    pub(super) async fn clear_way(
        &self,
        id: SessionId,
        session: &Mutex<Session>,
        call: Call,
        touches: Vec<Touch>,
    ) -> (Call, Pass) {
        let leases = &self.home.leases;
        let pass = leases.pass();
        let holders = leases.clash(&touches, Some(id));
        let returned = self.recall(&touches, Some(id));
        if !call.request.is_deferred() {
            return match tokio::time::timeout(PATIENCE, returned).await {
                Ok(pass) => (call, pass),
                Err(_) => (Call { request: Request::Postponed, ..call }, pass),
            };
        }
        // The rank has gone on, so this call must keep its place among the session's. Its node's messages
        // wait for it. So a holder that is stalled has no queued write that anybody has been told of.
        if leases.stall(id, &holders) {
            let _stall = Stall(self, id);
            // The holder may be cut off, and other files' leases must not wait for that.
            drop(pass);
            return (call, returned.await);
        }
        session.lock().unwrap().unsettled.extend(&touches);
        (call, pass)
    }

    async fn recall(&self, touches: &[Touch], by: Option<SessionId>) -> Pass {
        let mut changes = self.home.leases.changes.subscribe();
        loop {
            let pass = self.home.leases.pass();
            if self.home.leases.clash(touches, by).is_empty() {
                return pass;
            }
            drop(pass);
            let _ = changes.changed().await;
        }
    }

    /// Serves one connection from a node's agent: see [`Inquiry`].
    pub async fn serve_leases(
        &self,
        node: NodeId,
        stream: impl AsyncRead + AsyncWrite,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = causeway_mesh::messages(stream);
        match reader.expect().await? {
            Inquiry::Follow => {}
            Inquiry::Recall(touch) => {
                self.recall(&[touch], None).await;
                return writer.cast().send(&()).await;
            }
            Inquiry::AppendTurn(Touch(inode)) => {
                return self.home.appends.lend((node, inode), reader.cast(), writer.cast()).await;
            }
            Inquiry::LockWaits => {
                return self.home.lock_waiters.question(reader.cast(), writer.cast()).await;
            }
            Inquiry::Unmounted => {
                let earlier = self.sessions_of(node);
                let mut writer = writer.cast();
                writer.send(&()).await?;
                if reader.cast().expect().await? {
                    self.end_sessions(|id| earlier.contains(&id));
                }
                return writer.send(&()).await;
            }
        }
        let (leases, mut reader) = (&self.home.leases, reader.cast::<Survey>());
        let mut changes = leases.changes.subscribe();
        let send = async {
            loop {
                writer.send(&leases.watchlist()).await?;
                tokio::time::sleep(WATCHLIST_PAUSE).await;
                let _ = changes.changed().await;
            }
        };
        let receive = async {
            while let Some(survey) = reader.receive().await? {
                let is_last = matches!(survey, Survey::Exempt);
                leases.note_survey(node, survey);
                if is_last {
                    return Ok(());
                }
            }
            Err(io::ErrorKind::UnexpectedEof.into())
        };
        let ended: io::Result<()> = tokio::select! {
            result = send => result,
            result = receive => result,
        };
        ended?;
        writer.finish().await
    }
}

/// Ends a stall, also if its connection breaks.
struct Stall<'a>(&'a Server, SessionId);

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.0.home.leases.end_stall(self.1);
    }
}
