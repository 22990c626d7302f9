//! `watch-spot`: polls a cloud's metadata service for this machine's eviction, and then drains it.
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

pub fn watch(arguments: &Arguments, json: bool) -> anyhow::Result<ExitCode> {
    let usual = match arguments.cloud {
        Cloud::Aws | Cloud::Azure => "http://169.254.169.254",
        Cloud::Google => "http://metadata.google.internal",
    };
    let mut service = Service::new(arguments.cloud, arguments.metadata.as_deref().unwrap_or(usual));
    let mut trouble = None;
    loop {
        let has_answered = service.has_answered || arguments.once;
        let is_slow = arguments.cloud == Cloud::Azure && !has_answered;
        match service.notice(if is_slow { AZURE_FIRST_REQUEST_WAIT } else { REQUEST_WAIT }) {
            Ok(Some(notice)) => {
                eprintln!(
                    "causeway: draining, since the cloud gives notice: {}",
                    notice.escape_debug()
                );
                return super::own::drain(None, json);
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

    /// What the cloud says, if it is about to take this machine's memory away.
    fn notice(&mut self, wait: Duration) -> anyhow::Result<Option<String>> {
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

    fn ask_amazon(&mut self, client: &ureq::Agent) -> anyhow::Result<Option<String>> {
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
        let request = client.get(format!("{}/latest/meta-data/spot/instance-action", self.address));
        let notice = match request.header("X-aws-ec2-metadata-token", &token).call() {
            Err(ureq::Error::StatusCode(404)) => None,
            response => {
                let notice: serde_json::Value = serde_json::from_str(&text(response)?)?;
                Some(notice["action"].as_str().context("its notice names no action")?.to_owned())
            }
        };
        self.key = Some(token);
        Ok(notice)
    }

    fn ask_google(&self, client: &ureq::Agent) -> anyhow::Result<Option<String>> {
        let request = client.get(format!("{}/computeMetadata/v1/instance/preempted", self.address));
        match text(request.header("Metadata-Flavor", "Google").call())?.as_str() {
            "TRUE" => Ok(Some("preempted".into())),
            "FALSE" => Ok(None),
            _ => bail!("its answer is neither TRUE nor FALSE"),
        }
    }

    /// Every machine of a scale set hears of the others' events too. A freeze keeps memory.
    fn ask_azure(&mut self, client: &ureq::Agent) -> anyhow::Result<Option<String>> {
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
        let kinds = events.into_iter().filter(is_own).map(|event| event.event_type);
        let notice = kinds
            .into_iter()
            .find(|kind| ["Preempt", "Terminate", "Reboot", "Redeploy"].contains(&&**kind));
        self.key = Some(name);
        Ok(notice)
    }
}

fn text(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> anyhow::Result<String> {
    Ok(response?.body_mut().read_to_string()?.trim().to_owned())
}
