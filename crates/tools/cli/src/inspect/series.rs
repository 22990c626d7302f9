//! Turns the JSON of `status` and `report` into Prometheus series, so that a new key is a new metric.
//!
//! A metric's name is the path of its key. A number or a truth gives its value, a list its length, a time its Unix
//! seconds, any other text 1, and `null` no series. The entries of [`COLLECTIONS`] get labels in place of a path.

use causeway_mesh::metrics::Metrics;
use serde_json::Value;

/// Each list or map of like things: its metric's name, the name of one entry, and the labels that tell entries apart.
/// A label comes with the entry's key that has its value. Those without a key get the entry's own key in a map.
type Collection = (&'static str, &'static str, &'static [(&'static str, &'static str)]);
const JOB: &[(&str, &str)] = &[("id", "id"), ("name", "name")];
const COLLECTIONS: &[Collection] = &[
    ("status_registrars", "status_registrar", &[("registrar", "name")]),
    ("status_domains", "status_domain", &[("domain", "name")]),
    ("status_domain_relays", "status_relay", &[("relay", "name")]),
    ("status_domain_nodes", "status_node", &[("node", "name")]),
    (
        "status_links",
        "status_link",
        &[
            ("from", "from"),
            ("to", "to"),
            ("from_domain", "from_domain"),
            ("to_domain", "to_domain"),
        ],
    ),
    ("status_jobs", "status_job", JOB),
    ("status_job_domains", "status_job_domain", &[("domain", "")]),
    ("status_job_drains", "status_job_drain_phase", &[("node", "")]),
    ("status_job_offer_limits", "status_job_offer_limit", &[("domain", "")]),
    ("status_ended", "status_ended_job", JOB),
    ("reports", "report", &[("id", "id"), ("name", "job")]),
    ("report_phase_domains", "report_phase_domain", &[("domain", "")]),
];

/// These keys have one of a few words, which becomes a label of the same name.
const WORDS: [&str; 7] = ["state", "kind", "phase", "change", "outcome", "carrier", "leader"];

type Labels<'a> = [(&'a str, &'a str)];

/// Adds the series of `value`, whose name is `causeway_NAME`.
pub fn add(metrics: &mut Metrics, name: &str, labels: &Labels, value: &Value) {
    let mut sample = |labels: &Labels, value| {
        metrics.add(
            name,
            "The key of this path in the JSON of `causeway status` or `causeway report`",
            labels,
            value,
        )
    };
    let collection = COLLECTIONS.iter().find(|(all, ..)| *all == name);
    match value {
        Value::Null => {}
        Value::Bool(truth) => sample(labels, f64::from(*truth)),
        Value::Number(number) => sample(labels, number.as_f64().unwrap_or(f64::NAN)),
        Value::String(text) => {
            match WORDS.into_iter().find(|word| name.rsplit('_').next() == Some(word)) {
                Some(word) => sample(&[labels, &[(word, text)]].concat(), 1.0),
                None => sample(labels, unix_seconds(text).unwrap_or(1.0)),
            }
        }
        Value::Array(entries) => {
            sample(labels, entries.len() as f64);
            if let Some(collection) = collection {
                entries
                    .iter()
                    .for_each(|entry| add_entry(metrics, collection, labels, ("", entry)));
            }
        }
        Value::Object(entries) if let Some(collection) = collection => {
            entries
                .iter()
                .for_each(|(key, entry)| add_entry(metrics, collection, labels, (key, entry)));
        }
        Value::Object(fields) => add_fields(metrics, name, labels, fields.iter()),
    }
}

fn add_entry(
    metrics: &mut Metrics,
    (_, name, keys): &Collection,
    labels: &Labels,
    (own_key, entry): (&str, &Value),
) {
    let text = |key: &str| match &entry[key] {
        Value::Null => own_key.to_owned(),
        Value::String(text) => text.clone(),
        // An ended job's id is a bare number.
        number => format!("j{number}"),
    };
    let texts = Vec::from_iter(keys.iter().map(|&(label, key)| (label, text(key))));
    let own = texts.iter().map(|(label, text)| (*label, text.as_str()));
    let labels = Vec::from_iter(labels.iter().copied().chain(own));
    match entry {
        Value::Object(fields) => {
            let is_label = |field: &str| keys.iter().any(|&(_, key)| key == field);
            add_fields(metrics, name, &labels, fields.iter().filter(|(field, _)| !is_label(field)));
        }
        value => add(metrics, name, &labels, value),
    }
}

fn add_fields<'a>(
    metrics: &mut Metrics,
    name: &str,
    labels: &Labels,
    fields: impl Iterator<Item = (&'a String, &'a Value)>,
) {
    // One bad name would spoil the whole scrape.
    let is_word = |key: &str| key.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    for (key, value) in fields.filter(|(key, _)| is_word(key)) {
        add(metrics, &format!("{name}_{key}"), labels, value);
    }
}

fn unix_seconds(text: &str) -> Option<f64> {
    let time = humantime::parse_rfc3339(text).ok()?;
    Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_value_has_its_series() {
        let status = serde_json::json!({
            "ended": [{ "id": 3, "name": "old", "exit_code": 1 }],
            "jobs": [{
                "id": "j4", "name": "a\"b", "state": "running", "cause": null, "deaths": ["x", "y"], "bad-key": 1,
                "domains": { "us-east": { "ranks": 2 } },
                "snapshots": { "rolling_back": false, "trouble": "any text", "time": "1970-01-01T00:01:00.500Z" },
            }],
        });
        let mut metrics = Metrics::default();
        add(&mut metrics, "status", &[], &status);
        let text = metrics.into_text().replace(r#"id="j4",name="a\"b""#, "JOB");
        let mut samples =
            Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("causeway_status_")));
        samples.sort_unstable();
        let expected = [
            "ended 1",
            r#"ended_job_exit_code{id="j3",name="old"} 1"#,
            "job_deaths{JOB} 2",
            r#"job_domain_ranks{JOB,domain="us-east"} 2"#,
            "job_snapshots_rolling_back{JOB} 0",
            "job_snapshots_time{JOB} 60.5",
            "job_snapshots_trouble{JOB} 1",
            r#"job_state{JOB,state="running"} 1"#,
            "jobs 1",
        ];
        assert_eq!(samples, expected);
    }
}
