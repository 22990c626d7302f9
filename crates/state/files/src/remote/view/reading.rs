//! Opens and reads the view's files, which are all on the node's disk.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;

use super::copies::OpenCopy;
use super::{Node, View, error_number};
use crate::programs::{CodeFile, CodeLocation};
use crate::protocol::MountRequest;
use crate::remote::agent::RETRY_DELAY;

#[derive(Clone)]
pub enum Opened {
    Plain(Arc<File>),
    Copy(Arc<OpenCopy>),
}

impl View {
    pub(super) async fn open(self: &Arc<Self>, path: &Path, node: Node) -> Result<Opened, i32> {
        let file = Arc::new(match &node {
            Node::Code(_, code_file) => self.open_code(code_file).await?,
            _ => self.own.open(path).map_err(error_number)?,
        });
        let Node::Copy(_, copy) = node else { return Ok(Opened::Plain(file)) };
        let open = Arc::new(OpenCopy { copy, file });
        tokio::spawn(self.clone().watch_copy(Arc::downgrade(&open)));
        Ok(Opened::Copy(open))
    }

    /// A read of nothing still checks that what was read before is home's.
    pub(super) async fn read(
        &self,
        thread: u32,
        opened: Opened,
        offset: u64,
        length: u32,
    ) -> Result<Vec<u8>, i32> {
        let file = match opened {
            Opened::Plain(file) => file,
            Opened::Copy(open) => {
                self.compare(&open, offset..offset + u64::from(length), self.horizon(thread))
                    .await?;
                open.file.clone()
            }
        };
        let read = move || {
            let mut bytes = vec![0; length as usize];
            file.read_at(&mut bytes, offset).map(|read| bytes.truncate(read)).map(|()| bytes)
        };
        tokio::task::spawn_blocking(read).await.map_err(|_| libc::EIO)?.map_err(error_number)
    }

    /// Has the agent find or fetch a file with the contents of home's, once.
    pub(super) async fn fetch_code(&self, code_file: &CodeFile) -> Option<CodeLocation> {
        let (agent, wanted) = (self.agent.clone(), code_file.clone());
        let fetch_code = async move {
            loop {
                let stream = agent.connect(|job| MountRequest::Code(job, wanted.clone())).await;
                match causeway_mesh::MessageReader::new(stream).expect().await {
                    Ok(landed) => return landed,
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        let landing = self
            .landings
            .lock()
            .unwrap()
            .entry(code_file.clone())
            .or_insert_with(|| fetch_code.boxed().shared())
            .clone();
        landing.await
    }

    async fn open_code(&self, code_file: &CodeFile) -> Result<File, i32> {
        // The store may have dropped it since, or an upgrade of the node replaced it.
        for _ in 0..2 {
            let opened = match self.fetch_code(code_file).await {
                Some(CodeLocation::InPlace) => self.own.open(code_file.path()).ok(),
                Some(CodeLocation::Stored(place)) => self.own.open(place.as_ref()).ok(),
                None => None,
            };
            match opened.filter(|file| {
                file.metadata().is_ok_and(|file| file.size() == code_file.content().size)
            }) {
                Some(file) => return Ok(file),
                None => self.landings.lock().unwrap().remove(code_file),
            };
        }
        self.sights.lock().unwrap().forget(code_file.path());
        Err(libc::ESTALE)
    }
}
