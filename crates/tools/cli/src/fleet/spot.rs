//! `watch-spot`: polls a cloud's metadata service for this machine's eviction or freeze, and then drains it.
//!
//! The requests follow "Spot Instance interruption notices" in Amazon's EC2 User Guide, "Create and use
//! Spot VMs" in Google's Compute Engine guides, and "Scheduled Events for Linux VMs" in Azure's.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use serde::Deserialize;

/// Google and Azure give 30 s of notice, all of which the move may need.
const POLL_PERIOD: Duration = Duration::from_secs(1);
const REQUEST_WAIT: Duration = Duration::from_secs(3);

/// Azure turns its events on at the first request, which may take two minutes to be answered.
const AZURE_FIRST_REQUEST_WAIT: Duration = Duration::from_secs(150);

/// Amazon's tokens are asked to last for an hour, and replaced when one is refused.
const TOKEN_SECONDS: &str = "3600";

/// A shorter freeze costs a job less than a move would, and is over before the node is given up.
const FREEZE_HARMLESS_SECONDS: i64 = 1;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cloud that this machine is in
    cloud: Cloud,
    /// The metadata service [default: the cloud's own]
    #[arg(long, value_name = "URL")]
    metadata: Option<String>,
    /// Look once, and do nothing if there is no notice
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Cloud {
    Aws,
    #[value(alias = "gcp")]
    Google,
    Azure,
}

struct Notice {
    /// In the cloud's own word.
    kind: String,
    /// Whether the machine goes or boots. Otherwise it is as it was once the notice has passed.
    is_final: bool,
}

pub fn watch(arguments: &Arguments, json: bool) -> anyhow::Result<ExitCode> {
    let usual = match arguments.cloud {
        Cloud::Aws | Cloud::Azure => "http://169.254.169.254",
        Cloud::Google => "http://metadata.google.internal",
    };
    let mut service = Service::new(arguments.cloud, arguments.metadata.as_deref().unwrap_or(usual));
    let (mut trouble, mut has_drained) = (None, false);
    loop {
        let has_answered = service.has_answered || arguments.once;
        let is_slow = arguments.cloud == Cloud::Azure && !has_answered;
        match service.notice(if is_slow { AZURE_FIRST_REQUEST_WAIT } else { REQUEST_WAIT }) {
            Ok(Some(notice)) if has_drained && !notice.is_final => trouble = None,
            Ok(Some(notice)) => {
                eprintln!(
                    "causeway: draining, since the cloud gives notice: {}",
                    notice.kind.escape_debug()
                );
                let status = super::own::drain(None, json)?;
                if notice.is_final || arguments.once {
                    return Ok(status);
                }
                has_drained = true;
            }
            Ok(None) if has_drained => {
                if super::own::undrain().is_ok() {
                    eprintln!(
                        "causeway: the notice has passed, so the machine may take ranks again"
                    );
                    has_drained = false;
                }
            }
            Ok(None) if arguments.once => return Ok(ExitCode::SUCCESS),
            Ok(None) => trouble = None,
            Err(error) => {
                let error = error.context(format!("cannot ask {} for a notice", service.address));
                let text = format!("{error:#}");
                if arguments.once {
                    return Err(error);
                } else if trouble.replace(text.clone()) != Some(text.clone()) {
                    eprintln!("causeway: {text}; trying on");
                }
            }
        }
        std::thread::sleep(POLL_PERIOD);
    }
}

struct Service {
    cloud: Cloud,
    address: String,
    has_answered: bool,
    /// Amazon's token, or Azure's name for this machine.
    key: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AzureEvents {
    events: Vec<AzureEvent>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AzureEvent {
    event_type: String,
    resources: Vec<String>,
    /// Absent or -1 if it is not known.
    duration_in_seconds: Option<i64>,
}

impl Service {
    fn new(cloud: Cloud, address: &str) -> Self {
        Self {
            cloud,
            address: address.trim_end_matches('/').into(),
            has_answered: false,
            key: None,
        }
    }

    /// What the cloud says, if it is about to take this machine away, or to stop it for long.
    fn notice(&mut self, wait: Duration) -> anyhow::Result<Option<Notice>> {
        // The service is on the machine's own link, so a proxy or a redirection could only mislead.
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let client = config.timeout_global(Some(wait)).build().new_agent();
        let notice = match self.cloud {
            Cloud::Aws => self.ask_amazon(&client),
            Cloud::Google => self.ask_google(&client),
            Cloud::Azure => self.ask_azure(&client),
        }?;
        self.has_answered = true;
        Ok(notice)
    }

    fn ask_amazon(&mut self, client: &ureq::Agent) -> anyhow::Result<Option<Notice>> {
        let token = match self.key.take() {
            Some(token) => token,
            None => {
                let request = client.put(format!("{}/latest/api/token", self.address));
                text(
                    request
                        .header("X-aws-ec2-metadata-token-ttl-seconds", TOKEN_SECONDS)
                        .send_empty(),
                )?
            }
        };
        let find = |path, field: &str| {
            let request = client.get(format!("{}/latest/meta-data/{path}", self.address));
            match request.header("X-aws-ec2-metadata-token", &token).call() {
                Err(ureq::Error::StatusCode(404)) => anyhow::Ok(None),
                response => {
                    let notice: serde_json::Value = serde_json::from_str(&text(response)?)?;
                    let value = notice[field]
                        .as_str()
                        .with_context(|| format!("its notice has no {field}"))?;
                    Ok(Some(value.to_owned()))
                }
            }
        };
        // A recommendation is never taken back.
        let kind = match find("spot/instance-action", "action")? {
            None => {
                find("events/recommendations/rebalance", "noticeTime")?.map(|_| "rebalance".into())
            }
            action => action,
        };
        let notice = kind.map(|kind| Notice { kind, is_final: true });
        self.key = Some(token);
        Ok(notice)
    }

    fn ask_google(&self, client: &ureq::Agent) -> anyhow::Result<Option<Notice>> {
        let request = client.get(format!("{}/computeMetadata/v1/instance/preempted", self.address));
        match text(request.header("Metadata-Flavor", "Google").call())?.as_str() {
            "TRUE" => Ok(Some(Notice { kind: "preempted".into(), is_final: true })),
            "FALSE" => Ok(None),
            _ => bail!("its answer is neither TRUE nor FALSE"),
        }
    }

    /// Every machine of a scale set hears of the others' events too.
    fn ask_azure(&mut self, client: &ureq::Agent) -> anyhow::Result<Option<Notice>> {
        let get = |path| {
            text(
                client
                    .get(format!("{}/metadata/{path}", self.address))
                    .header("Metadata", "true")
                    .call(),
            )
        };
        let name = match &self.key {
            Some(name) => name.clone(),
            None => get("instance/compute/name?api-version=2021-02-01&format=text")?,
        };
        let AzureEvents { events } =
            serde_json::from_str(&get("scheduledevents?api-version=2020-07-01")?)?;
        let is_own =
            |event: &AzureEvent| event.resources.iter().any(|at| at.eq_ignore_ascii_case(&name));
        let heed = |AzureEvent { event_type: kind, duration_in_seconds, .. }| match (
            &*kind,
            duration_in_seconds,
        ) {
            ("Preempt" | "Terminate" | "Reboot" | "Redeploy", _) => {
                Some(Notice { kind, is_final: true })
            }
            ("Freeze", Some(0..=FREEZE_HARMLESS_SECONDS)) => None,
            ("Freeze", _) => Some(Notice { kind, is_final: false }),
            _ => None,
        };
        let notice =
            events.into_iter().filter(is_own).filter_map(heed).max_by_key(|it| it.is_final);
        self.key = Some(name);
        Ok(notice)
    }
}

fn text(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> anyhow::Result<String> {
    Ok(response?.body_mut().read_to_string()?.trim().to_owned())
}
