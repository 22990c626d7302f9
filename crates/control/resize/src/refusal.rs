//! A resize that ends before the registrars hear of it.

use causeway_membership::Outcome;
use causeway_membership_driver::NoLeader;

/// A reason not to ask the registrars at all. Unlike other errors it may pass, and it exits with 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

pub fn refuse<T>(reason: impl Into<String>) -> anyhow::Result<T> {
    Err(Refusal(reason.into()).into())
}

pub fn refusal_as_outcome(
    result: anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<Option<Outcome>> {
    match result {
        Err(error) if error.is::<Refusal>() || error.is::<NoLeader>() => {
            Ok(Some(Outcome::Refused(error.to_string())))
        }
        result => result,
    }
}
