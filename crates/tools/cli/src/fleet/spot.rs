//! `watch-spot`: keeps this machine drained for as long as its cloud gives notice of taking or stopping it.

mod metadata;

use std::process::ExitCode;
use std::time::Duration;

use metadata::{Cloud, Service};

/// Google and Azure give 30 s of notice, all of which the move may need.
const POLL_PERIOD: Duration = Duration::from_secs(1);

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

pub fn watch(arguments: &Arguments, json: bool) -> anyhow::Result<ExitCode> {
    let mut service = Service::new(arguments.cloud, arguments.metadata.as_deref());
    let mut watcher = Watcher::default();
    if arguments.once {
        let notice = service.notice()?;
        return notice.map_or(Ok(ExitCode::SUCCESS), |notice| watcher.drain(notice, json));
    }
    let mut last_trouble = None;
    loop {
        let heeded = service.await_notice().and_then(|notice| watcher.heed(notice, json));
        let trouble = heeded.err().map(|error| format!("{error:#}"));
        if let Some(text) = trouble.as_ref().filter(|_| trouble != last_trouble) {
            eprintln!("causeway: {text}; trying on");
        }
        last_trouble = trouble;
        std::thread::sleep(POLL_PERIOD);
    }
}

#[derive(Default)]
struct Watcher {
    /// The notice for which the machine was last asked to drain.
    standing: Option<String>,
    is_empty: bool,
}

impl Watcher {
    /// Another kind of notice drains again, since an operator may have undrained the node after the first.
    fn heed(&mut self, notice: Option<String>, json: bool) -> anyhow::Result<()> {
        match notice {
            Some(_) if notice == self.standing && self.is_empty => {}
            Some(notice) => drop(self.drain(notice, json)?),
            None if self.standing.is_some() => {
                super::own::undrain()?;
                eprintln!("causeway: the notice has passed, so the machine may take ranks again");
                self.standing = None;
            }
            None => {}
        }
        Ok(())
    }

    fn drain(&mut self, notice: String, json: bool) -> anyhow::Result<ExitCode> {
        if self.standing.as_ref() != Some(&notice) {
            eprintln!(
                "causeway: draining, since the cloud gives notice: {}",
                notice.escape_debug()
            );
        }
        (self.standing, self.is_empty) = (Some(notice), false);
        let status = super::own::drain(None, json)?;
        self.is_empty = status == ExitCode::SUCCESS;
        Ok(status)
    }
}
