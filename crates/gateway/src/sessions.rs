//! The gateway's sessions with the cluster, which keep one slow request from holding back the others.
//!
//! An owner frees a session's outcomes only up to its oldest unanswered request, and takes no more from a session that
//! has left too many. So no request stays long in a shared session. One that is slow is given up there, and asked again
//! in a session of slow requests. That is safe because it is a read, or has a key, under which it joins its first try.

use futures_util::FutureExt;
use lanternfall_client::{Call, Client, ClusterFile, Options};
use lanternfall_model::protocol::{Key, Outcome, Relay};
use lanternfall_model::{Cause, Code, Error, Role};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// Longer than a failover, so that those cost no second try.
const SHARED_MS: u32 = 1_000;
/// A client's deadline may come a little early by this clock.
const SLACK_MS: u32 = 10;
const CONNECT_RETRY: Duration = Duration::from_millis(20);

pub struct Sessions {
    /// For operators and game servers.
    main: Client,
    creators: Client,
    slow: Client,
    /// The number of the next request's copies.
    relay: AtomicU32,
}

async fn connect(cluster: &ClusterFile, options: &Options) -> Result<Client, Error> {
    loop {
        match Client::connect_with(cluster, options.clone()).await {
            // The switch is down, or has no map yet.
            Err(error) if error.code == Code::Refused => tokio::time::sleep(CONNECT_RETRY).await,
            outcome => return outcome,
        }
    }
}

/// The code, if the outcome is only the client giving up: `timeout`, or `refused` if it never found an owner.
fn given_up(outcome: &Outcome, sent: Instant, timeout_ms: u32) -> Option<Code> {
    let code =
        outcome.as_ref().err().map(|error| error.code).filter(|code| matches!(code, Code::Timeout | Code::Refused));
    code.filter(|_| sent.elapsed().as_millis() >= timeout_ms.saturating_sub(SLACK_MS).into())
}

impl Sessions {
    pub async fn open(cluster: &ClusterFile, options: &Options) -> Result<Sessions, Error> {
        let main = connect(cluster, options).await?;
        let relay = getrandom::u32().expect("the system has randomness").into();
        Ok(Sessions { main, creators: connect(cluster, options).await?, slow: connect(cluster, options).await?, relay })
    }

    pub fn shared(&self, role: Role) -> &Client {
        if role == Role::Creator { &self.creators } else { &self.main }
    }

    /// With `needs_key`, a key is made for the call, and returned if the call was sent. Any other must be safe to repeat.
    pub async fn ask(&self, role: Role, call: Call, needs_key: bool) -> (Outcome, Option<Key>) {
        let (sent, first_ms) = (Instant::now(), call.timeout_ms.min(SHARED_MS));
        let (mut first_try, number) = (call.clone().timeout_ms(first_ms), self.relay.fetch_add(1, Ordering::Relaxed));
        let extra = first_try.extra.get_or_insert_default();
        (extra.later_ms, extra.relay) = (call.timeout_ms - first_ms, Relay::First(number));
        let (outcome, made_key) = send(self.shared(role), first_try, needs_key).await;
        let Some(first) = given_up(&outcome, sent, first_ms).filter(|_| call.timeout_ms > first_ms) else {
            return (outcome, made_key);
        };
        let mut call = made_key.iter().cloned().fold(call, Call::key);
        let extra = call.extra.get_or_insert_default();
        (extra.is_first_try, extra.relay) =
            (false, if first == Code::Timeout { Relay::Second(number) } else { Relay::None });
        // Boxed, so that the common case moves a small future about.
        let (outcome, later_key) = Box::pin(self.ask_again(call, first, needs_key && made_key.is_none())).await;
        (outcome, made_key.or(later_key))
    }

    async fn ask_again(&self, call: Call, first: Code, needs_key: bool) -> (Outcome, Option<Key>) {
        let (sent, rest_ms) = (Instant::now(), call.timeout_ms - SHARED_MS);
        let (outcome, made_key) = send(&self.slow, call.timeout_ms(rest_ms), needs_key).await;
        let second = given_up(&outcome, sent, rest_ms);
        (of_both_tries(first, second, outcome), made_key)
    }
}

/// `first` and `second` are the codes with which the client gave up on each. `outcome` is the second's.
fn of_both_tries(first: Code, second: Option<Code>, outcome: Outcome) -> Outcome {
    let is_turned_away = |error: &Error| error.code == Code::Overloaded || *error.cause() == Cause::Revoked;
    let says_not_done = second == Some(Code::Refused) || outcome.as_ref().is_err_and(is_turned_away);
    if says_not_done && first == Code::Timeout { Err(Error::in_doubt()) } else { outcome }
}

fn send(client: &Client, mut call: Call, needs_key: bool) -> impl Future<Output = (Outcome, Option<Key>)> + use<> {
    let (answer, key) = match needs_key {
        true => {
            call.extra.get_or_insert_default().is_first_try = true;
            let (answer, key) = client.request_with_made_key(call);
            (answer, Some(key))
        }
        false => (client.request(call), None),
    };
    // A key is made before the call is sent, so it is there once the answer is.
    answer.map(|outcome| (outcome, key.and_then(|mut key| key.try_recv().ok())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::tokens::revoked_error;

    #[test]
    fn a_second_try_s_refusal_is_not_told_while_the_first_is_in_doubt() {
        let unsent = (Some(Code::Refused), Err(Code::Refused.because("nothing was sent")));
        let crowded = (None, Err(Code::Overloaded.because("too many events wait their turn")));
        for (second, outcome) in [unsent, crowded, (None, Err(revoked_error()))] {
            assert_eq!(of_both_tries(Code::Timeout, second, outcome.clone()), Err(Error::in_doubt()));
            assert_eq!(of_both_tries(Code::Refused, second, outcome.clone()), outcome);
        }
        let declined = Err(Code::Refused.because("the handler's own"));
        assert_eq!(of_both_tries(Code::Timeout, None, declined.clone()), declined);
    }
}
