//! The mount's way to home.

use super::{Mount, SyncRequest};
use causeway_files::{Inquiry, LEASE_SERVICE, MountRequest, SESSION_SERVICE, write_block};
use causeway_mesh::{MessageReader, MessageWriter};
use causeway_wire::Lane;
use std::collections::VecDeque;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::mpsc;

const SPLICE_BYTES: usize = 256 << 10;

impl Mount {
    /// Serves a connection from the mount. `early` came after its request.
    pub async fn serve(
        &self,
        request: MountRequest,
        stream: UnixStream,
        early: &[u8],
    ) -> io::Result<()> {
        let console = self.scope.replica().await.console();
        let needs_console = matches!(
            request,
            MountRequest::Session(_) | MountRequest::Block(..) | MountRequest::Code(..)
        );
        // A console that stands still ends no stream. The mount asks again.
        tokio::select! {
            served = self.serve_from(console, request, stream, early) => served,
            _ = self.scope.replica_when(|job| job.console() != console), if needs_console => Ok(()),
        }
    }

    async fn serve_from(
        &self,
        console: causeway_wire::HostId,
        request: MountRequest,
        mut stream: UnixStream,
        early: &[u8],
    ) -> io::Result<()> {
        match request {
            MountRequest::Session(_) => {
                let mut home = self.scope.node.mesh.connect(console, SESSION_SERVICE, Lane::Bulk);
                home.write_all(early).await?;
                tokio::io::copy_bidirectional_with_sizes(
                    &mut stream,
                    &mut home,
                    SPLICE_BYTES,
                    SPLICE_BYTES,
                )
                .await?;
            }
            MountRequest::Block(_, key) => {
                write_block(stream, self.scope.node.fetcher.fetch(console, key).await).await?;
            }
            MountRequest::Code(_, code_file) => {
                let landed = self
                    .scope
                    .node
                    .code_fetcher
                    .fetch_code(&self.scope.node.fetcher, console, &code_file)
                    .await;
                MessageWriter::new(stream).send(&landed.ok()).await?;
            }
            MountRequest::Recall(_, touch) => {
                self.inquire(Inquiry::Recall(touch)).await?;
                stream.write_all(&[0]).await?;
            }
            MountRequest::AppendTurn(_, touch) => {
                let (mut reader, mut writer) = self.inquire(Inquiry::AppendTurn(touch)).await?;
                if stream.write_all(&[0]).await.is_ok() {
                    let _closed = stream.read_u8().await;
                }
                writer.send(&()).await?;
                reader.receive().await?;
            }
            MountRequest::Ready(_) => {
                let (syncs, mut requests) = mpsc::unbounded_channel::<SyncRequest>();
                self.server.borrow().iter().for_each(|mount| {
                    mount.status.send_modify(|status| status.syncs = Some(syncs.clone()))
                });
                let (mut reader, mut writer) = causeway_mesh::messages(stream);
                // Each answer takes a round trip home, so no rank's request waits for another's.
                let mut waiters = VecDeque::new();
                loop {
                    tokio::select! {
                        request = requests.recv() => {
                            let Some(waiter) = request else { break };
                            waiters.push_back(waiter);
                            writer.send(&()).await?;
                        }
                        outcome = reader.expect() => {
                            let outcome = outcome?;
                            waiters.pop_front().map(|waiter| waiter.send(outcome));
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Waits for the console's answer, and gives the connection.
    async fn inquire(
        &self,
        inquiry: Inquiry,
    ) -> io::Result<(MessageReader<(), impl AsyncRead>, MessageWriter<(), impl AsyncWrite>)> {
        let ask = async |console| {
            let stream = self.scope.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(&inquiry).await?;
            reader.expect().await.map(|()| (reader, writer.cast()))
        };
        self.scope.with_console(ask).await
    }
}
