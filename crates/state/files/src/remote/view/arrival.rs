//! Gets the view ready for ranks that are about to start or arrive, and tells the agent what they will find.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;

use causeway_fence::Horizon;
use causeway_program_store::Shown;
use futures::future::join_all;
use tokio::net::UnixStream;

use crate::listener::Listener;

use super::View;
use crate::sight::{Query, Sight, describes_machine, is_system};

impl View {
    /// Answers the list of paths on each connection from the agent.
    pub async fn advise(self: Arc<Self>, listener: Listener) {
        let _ = self.learn(Query::FindStart, "/".as_ref()).await;
        loop {
            tokio::spawn(self.clone().answer(listener.accept().await));
        }
    }

    async fn answer(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let (mut reader, mut writer) = causeway_mesh::messages(stream);
        let paths: Vec<OsString> = reader.expect().await?;
        let horizon = self.session.fence.horizon(None);
        let places = paths.iter().flat_map(|path| Path::new(path).ancestors());
        let unknown = places
            .filter(|place| !self.is_waypoint(place) && self.recall(place, horizon).is_none());
        let unknown: BTreeSet<_> = unknown.map(OsString::from).collect();
        if !unknown.is_empty() {
            let _ = self.learn(Query::Find(unknown.into_iter().collect()), "/".as_ref()).await;
        }
        writer
            .send(&join_all(paths.iter().map(|path| self.prepare(path.as_ref(), horizon))).await)
            .await
    }

    async fn prepare(self: &Arc<Self>, path: &Path, horizon: Horizon) -> Shown {
        if describes_machine(path) {
            return Shown::Own;
        }
        let sight = match self.recall(path, horizon) {
            Some(sight) => Ok(sight),
            None => self.renew(path, horizon).await,
        };
        match sight {
            Ok(Sight::Code(_, code_file)) => {
                self.sights.lock().unwrap().hold(path);
                match self.fetch_code(&code_file).await {
                    Some(_) => Shown::Code(code_file.content()),
                    None => Shown::Nothing,
                }
            }
            Ok(Sight::Target { output }) => Shown::Target { output },
            Ok(Sight::Directory { is_target: true, .. }) => Shown::Target { output: false },
            Ok(Sight::Directory { stat, .. }) => {
                Shown::Directory { serves_files: is_system(path) && stat.mode & libc::S_IXOTH != 0 }
            }
            Ok(Sight::Withheld) => Shown::Own,
            _ => Shown::Nothing,
        }
    }
}
