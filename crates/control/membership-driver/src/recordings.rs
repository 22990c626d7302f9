//! How a job's recording gets to the registrars and back. Each keeps its own copy, outside the log, and does not read it.

use std::time::Duration;

use causeway_mesh::Mesh;
use causeway_wire::{JobId, Lane};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

/// The registrars' service. A stream carries one [`RecordingRequest`], and an `Option<Vec<u8>>` back.
pub const SERVICE: &str = "recordings";

/// A larger recording is not sent.
pub const BYTES_MAX: usize = 32 << 20;

const ANSWER_WAIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub enum RecordingRequest {
    Keep(JobId, Vec<u8>),
    Fetch(JobId),
}

/// Replaces the job's recording at each registrar that answers.
pub async fn keep(mesh: &Mesh, job: JobId, recording: Vec<u8>) {
    if recording.len() <= BYTES_MAX {
        ask_all(mesh, &RecordingRequest::Keep(job, recording)).await;
    }
}

/// The copies of the registrars that answer. One that was down for a while has an older one.
pub async fn fetch(mesh: &Mesh, job: JobId) -> Vec<Vec<u8>> {
    ask_all(mesh, &RecordingRequest::Fetch(job)).await
}

async fn ask_all(mesh: &Mesh, request: &RecordingRequest) -> Vec<Vec<u8>> {
    let ask = async |registrar| {
        let (mut reader, mut writer) =
            mesh.connect(registrar, SERVICE, Lane::Bulk).messages::<Option<Vec<u8>>, _>();
        writer.send(request).await.ok()?;
        reader.expect().await.ok()?
    };
    let registrars = mesh.cluster().registrar_ids().into_iter();
    let answers = join_all(registrars.map(|it| tokio::time::timeout(ANSWER_WAIT, ask(it)))).await;
    answers.into_iter().flatten().flatten().collect()
}
