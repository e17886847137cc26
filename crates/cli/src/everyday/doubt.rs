//! Every change goes under a key, and a command whose change is in doubt names it.

use lanternfall_client::{Call, Client, keys};
use lanternfall_model::protocol::{Key, Reply};
use lanternfall_model::{Cause, Code, Error};

/// Begins the lasting keys that a command makes.
const MADE_HERE: &str = "lf0-";

#[derive(clap::Args)]
pub struct Once {
    /// Apply only once, however often the command is run with this key in 24 hours. The key that a timeout names works too
    #[arg(long, global = true, value_parser = |text: &str| keys::parse(text.as_bytes()))]
    pub key: Option<Key>,
}

impl Once {
    /// For a command of several requests. A key belongs to one object, so they can share it.
    pub fn lasting(&self) -> Key {
        self.key.clone().unwrap_or_else(new_key)
    }

    /// With no key given, a brief one is made.
    pub async fn request(&self, client: &Client, call: Call) -> Result<Reply, Error> {
        if let Some(key) = &self.key {
            return request(client, call, key).await;
        }
        let (answer, mut made) = client.request_with_made_key(call);
        answer.await.map_err(|error| match made.try_recv() {
            Ok(key) => naming(&key, error),
            Err(_) => error,
        })
    }
}

pub fn new_key() -> Key {
    let [high, low] = [(); 2].map(|()| getrandom::u64().expect("the system has randomness"));
    Key::Caller(format!("{MADE_HERE}{high:016x}{low:016x}"))
}

pub async fn request(client: &Client, call: Call, key: &Key) -> Result<Reply, Error> {
    client.request(call.key(key.clone())).await.map_err(|error| naming(key, error))
}

/// `naming`, for a change that went over HTTP.
pub fn naming_in(key: &Key, failure: anyhow::Error) -> anyhow::Error {
    failure.downcast().map_or_else(|other| other, |error| naming(key, error).into())
}

/// Whether the change may have applied, or may yet. A timeout that is its key's outcome leaves no such doubt.
pub fn is_in_doubt(error: &Error) -> bool {
    error.code == Code::Timeout && !error.is_final()
}

/// Ends the message with what to do next, if that depends on the key.
pub fn naming(key: &Key, error: Error) -> Error {
    if *error.cause() == Cause::Kept && !error.had_effect {
        return error.reworded(format!("{}; nothing was done, so to try again, use a new key or none", error.message));
    }
    if !is_in_doubt(&error) {
        return error;
    }
    let soon = if matches!(key, Key::Made { .. }) { " within two minutes" } else { "" };
    let advice = format!("to learn its one outcome, run the command again{soon} with --key {}", keys::format(key));
    error.reworded(format!("{}; {advice}", error.message))
}

/// For a command that was given `key`. A refusal that the key does not keep says nothing of an earlier run.
pub fn after_earlier_run(key: &Key, failure: anyhow::Error) -> anyhow::Error {
    let is_passing = |error: &&Error| !error.is_final() && error.code != Code::Timeout;
    let Some(&Error { code, .. }) = failure.downcast_ref().filter(is_passing) else { return failure };
    let message = super::message_of(&failure, code);
    match key {
        Key::Caller(text) if !text.starts_with(MADE_HERE) => {
            code.because(format!("{message}; an earlier run that timed out may still apply, so keep the key")).into()
        }
        // Only a timeout names such a key.
        _ => naming(key, Code::Timeout.because(format!("{message}; the earlier run may have applied, or may yet")))
            .into(),
    }
}
