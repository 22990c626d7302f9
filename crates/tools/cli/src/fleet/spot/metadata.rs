//! What the clouds' metadata services say of this machine's end.
//!
//! The requests follow "Spot Instance interruption notices" and "Scheduled events" in Amazon's EC2 User Guide, "Create and use
//! Spot VMs" and "Query metadata server for maintenance event notices" in Google's Compute Engine guides, and "Scheduled Events
//! for Linux VMs" in Azure's.

use std::time::Duration;

use anyhow::{Context, bail};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;

const REQUEST_WAIT: Duration = Duration::from_secs(3);

/// Azure turns its events on at the first request, which may take two minutes to be answered.
const AZURE_FIRST_REQUEST_WAIT: Duration = Duration::from_secs(150);

/// Amazon's tokens are asked to last for an hour, and replaced when one is refused.
const TOKEN_SECONDS: &str = "3600";

/// Amazon schedules maintenance days ahead, and the machine is of use until this long before.
const MAINTENANCE_LEAD: SignedDuration = SignedDuration::from_mins(10);

/// A shorter freeze costs a job less than a move would, and is over before the node is given up.
const FREEZE_HARMLESS_SECONDS: i64 = 1;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Cloud {
    Aws,
    #[value(alias = "gcp")]
    Google,
    Azure,
}

/// A notice in the cloud's own word, or none. An error is neither.
type Answer = anyhow::Result<Option<String>>;

/// A path of a service, and how its text is read.
type Source = (&'static str, fn(&str) -> Answer);

/// The most urgent comes first.
const AMAZON: [Source; 4] = [
    ("spot/instance-action", |text| field(text, "action").map(Some)),
    ("autoscaling/target-lifecycle-state", |state| {
        Ok((state == "Terminated").then(|| state.into()))
    }),
    ("events/maintenance/scheduled", |text| imminent_maintenance(text, Timestamp::now())),
    ("events/recommendations/rebalance", |text| {
        field(text, "noticeTime").map(|_| Some("rebalance".into()))
    }),
];

const GOOGLE: [Source; 3] = [
    ("preempted", |text| match text {
        "TRUE" => Ok(Some("preempted".into())),
        "FALSE" => Ok(None),
        _ => bail!("it is neither TRUE nor FALSE"),
    }),
    ("shutdown-details/stop-state", |text| unless_none(text)),
    // A live migration counts too, since it may freeze the machine for seconds.
    ("maintenance-event", |text| unless_none(text)),
];

pub struct Service {
    cloud: Cloud,
    address: String,
    /// Amazon's token, or Azure's name for this machine. Azure has answered once it is known.
    key: Option<String>,
}

impl Service {
    pub fn new(cloud: Cloud, address: Option<&str>) -> Self {
        let usual = match cloud {
            Cloud::Aws | Cloud::Azure => "http://169.254.169.254",
            Cloud::Google => "http://metadata.google.internal",
        };
        Self { cloud, address: address.unwrap_or(usual).trim_end_matches('/').into(), key: None }
    }

    /// What the cloud says, if it is about to take this machine away, or to stop it for long.
    pub fn notice(&mut self) -> Answer {
        self.ask(REQUEST_WAIT)
    }

    /// As `notice`, but it waits for a service that is still being turned on.
    pub fn await_notice(&mut self) -> Answer {
        let is_slow = self.cloud == Cloud::Azure && self.key.is_none();
        self.ask(if is_slow { AZURE_FIRST_REQUEST_WAIT } else { REQUEST_WAIT })
    }

    fn ask(&mut self, wait: Duration) -> Answer {
        // The service is on the machine's own link, so a proxy or a redirection could only mislead.
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let client = config.timeout_global(Some(wait)).build().new_agent();
        let answer = match self.cloud {
            Cloud::Aws => self.ask_amazon(&client),
            Cloud::Google => self.ask_google(&client),
            Cloud::Azure => self.ask_azure(&client),
        };
        answer.with_context(|| format!("cannot ask {} for a notice", self.address))
    }

    fn ask_amazon(&mut self, client: &ureq::Agent) -> Answer {
        let token = match self.key.take() {
            Some(token) => token,
            None => {
                let request = client.put(format!("{}/latest/api/token", self.address));
                let request = request.header("X-aws-ec2-metadata-token-ttl-seconds", TOKEN_SECONDS);
                text(request.send_empty())?
            }
        };
        let notice = first_notice(&AMAZON, |path| {
            let request = client.get(format!("{}/latest/meta-data/{path}", self.address));
            optional_text(request.header("X-aws-ec2-metadata-token", &token).call())
        })?;
        self.key = Some(token);
        Ok(notice)
    }

    fn ask_google(&self, client: &ureq::Agent) -> Answer {
        first_notice(&GOOGLE, |path| {
            let request =
                client.get(format!("{}/computeMetadata/v1/instance/{path}", self.address));
            let response = request.header("Metadata-Flavor", "Google").call();
            // Every machine has `preempted`, so a service that lacks it is not Google's.
            if path == "preempted" { text(response).map(Some) } else { optional_text(response) }
        })
    }

    /// Every machine of a scale set hears of the others' events too.
    fn ask_azure(&mut self, client: &ureq::Agent) -> Answer {
        let get = |path| {
            let request = client.get(format!("{}/metadata/{path}", self.address));
            text(request.header("Metadata", "true").call())
        };
        let name = match &self.key {
            Some(name) => name.clone(),
            None => get("instance/compute/name?api-version=2021-02-01&format=text")?,
        };
        let AzureEvents { events } =
            serde_json::from_str(&get("scheduledevents?api-version=2020-07-01")?)?;
        let own = events.into_iter().find(|event| {
            event.resources.iter().any(|at| at.eq_ignore_ascii_case(&name)) && !event.is_harmless()
        });
        self.key = Some(name);
        Ok(own.map(|event| event.event_type))
    }
}

/// A source that fails hides no other's notice, but there is no notice only if all have answered.
fn first_notice(sources: &[Source], get: impl Fn(&str) -> Answer) -> Answer {
    let mut answer = Ok(None);
    for (path, read) in sources {
        match get(path).and_then(|text| text.map_or(Ok(None), |text| read(&text))) {
            Ok(None) => {}
            Err(error) => answer = answer.and(Err(error.context(*path))),
            notice => return notice,
        }
    }
    answer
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

impl AzureEvent {
    fn is_harmless(&self) -> bool {
        self.event_type == "Freeze"
            && matches!(self.duration_in_seconds, Some(0..=FREEZE_HARMLESS_SECONDS))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AmazonEvent {
    code: String,
    state: String,
    not_before: String,
}

fn imminent_maintenance(text: &str, now: Timestamp) -> Answer {
    let events: Vec<AmazonEvent> = serde_json::from_str(text)?;
    for event in events.into_iter().filter(|event| event.state == "active") {
        if jiff::fmt::rfc2822::parse(&event.not_before)?.timestamp() <= now + MAINTENANCE_LEAD {
            return Ok(Some(event.code));
        }
    }
    Ok(None)
}

fn unless_none(word: &str) -> Answer {
    Ok((!matches!(word, "" | "NONE")).then(|| word.into()))
}

fn field(json: &str, name: &str) -> anyhow::Result<String> {
    let notice: serde_json::Value = serde_json::from_str(json)?;
    Ok(notice[name].as_str().with_context(|| format!("its notice has no {name}"))?.into())
}

type Response = Result<ureq::http::Response<ureq::Body>, ureq::Error>;

fn text(response: Response) -> anyhow::Result<String> {
    Ok(response?.body_mut().read_to_string()?.trim().to_owned())
}

fn optional_text(response: Response) -> Answer {
    match response {
        Err(ureq::Error::StatusCode(404)) => Ok(None),
        response => text(response).map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maintenance_is_a_notice_from_ten_minutes_before_until_it_is_over() {
        let at = |now: &str, state| {
            let event = format!(
                r#"[{{"NotBefore": "1 Feb 2030 09:00:43 GMT", "Code": "system-reboot", "State": "{state}"}}]"#
            );
            imminent_maintenance(&event, now.parse().unwrap()).unwrap()
        };
        assert_eq!(at("2030-02-01T08:50:00Z", "active"), None);
        assert_eq!(at("2030-02-01T08:51:00Z", "active").unwrap(), "system-reboot");
        assert_eq!(at("2030-02-01T09:30:00Z", "active").unwrap(), "system-reboot");
        assert_eq!(at("2030-02-01T09:30:00Z", "canceled"), None);
    }

    #[test]
    fn a_source_that_fails_hides_no_notice_and_is_not_the_end_of_one() {
        let with = |event: &str| {
            first_notice(&GOOGLE, |path| match path {
                "preempted" => bail!("no answer"),
                "maintenance-event" => Ok(Some(event.into())),
                _ => Ok(None),
            })
        };
        assert_eq!(
            with("MIGRATE_ON_HOST_MAINTENANCE").unwrap().unwrap(),
            "MIGRATE_ON_HOST_MAINTENANCE"
        );
        assert_eq!(format!("{:#}", with("NONE").unwrap_err()), "preempted: no answer");
    }
}
