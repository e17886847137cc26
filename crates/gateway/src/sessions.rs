//! The gateway's sessions with the cluster, which keep one slow request from holding back the others.
//!
//! An owner frees a session's outcomes only up to its oldest unanswered request, and takes no more from a session that
//! has left too many. So no request stays long in a shared session. One that is slow is given up there, and asked again
//! in a session of slow requests. That is safe because it is a read, or has a key, under which it joins its first try.

use futures_util::FutureExt;
use futures_util::future::{join_all, ready};
use lanternfall_client::{Call, Client, ClusterFile, Options};
use lanternfall_model::protocol::{Key, Op, Outcome, Relay};
use lanternfall_model::{Cause, Code, Error, Role};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// Longer than a failover, so that those cost no second try.
const SHARED_MS: u32 = 1_000;
/// A client's deadline may come a little early by this clock.
const SLACK_MS: u32 = 10;
const CONNECT_RETRY: Duration = Duration::from_millis(20);
const CATCH_UP_RETRY: Duration = Duration::from_millis(200);

pub struct Sessions {
    /// For operators and game servers.
    main: Client,
    creators: Client,
    slow: Client,
    /// Creators choose how long their handlers take, so their slow requests must not fill the others' session.
    creators_slow: Client,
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
        let (creators, slow) = (connect(cluster, options).await?, connect(cluster, options).await?);
        Ok(Sessions { main, creators, slow, creators_slow: connect(cluster, options).await?, relay })
    }

    pub fn shared(&self, role: Role) -> &Client {
        if role == Role::Creator { &self.creators } else { &self.main }
    }

    /// With `needs_key`, a key is made for the call, and returned if the call was sent. Any other must be safe to repeat.
    pub async fn ask(&self, role: Role, call: Call, needs_key: bool) -> (Outcome, Option<Key>) {
        self.finish(role, self.begin(role, call, needs_key).await).await
    }

    /// Like `ask`, for calls with one timeout that must start in this order. So their second tries leave together too.
    pub async fn ask_in_order(&self, role: Role, calls: Vec<(Call, bool)>) -> Vec<(Outcome, Option<Key>)> {
        let begun = Vec::from_iter(calls.into_iter().map(|(call, needs_key)| self.begin(role, call, needs_key)));
        join_all(Vec::from_iter(join_all(begun).await.into_iter().map(|first| self.finish(role, first)))).await
    }

    /// Sends the first try at once, and not when the future is polled.
    fn begin(&self, role: Role, call: Call, needs_key: bool) -> impl Future<Output = FirstTry> + use<> {
        let (sent, first_ms) = (Instant::now(), call.timeout_ms.min(SHARED_MS));
        let (mut first_try, number) = (call.clone().timeout_ms(first_ms), self.relay.fetch_add(1, Ordering::Relaxed));
        let extra = first_try.extra.get_or_insert_default();
        (extra.later_ms, extra.relay) = (call.timeout_ms - first_ms, Relay::First(number));
        send(self.shared(role), first_try, needs_key).map(move |(outcome, made_key)| {
            let given_up = given_up(&outcome, sent, first_ms).filter(|_| call.timeout_ms > first_ms);
            FirstTry { call, number, needs_key: needs_key && made_key.is_none(), made_key, outcome, given_up }
        })
    }

    /// Likewise sends the second try, if there is to be one.
    fn finish(&self, role: Role, first: FirstTry) -> impl Future<Output = (Outcome, Option<Key>)> + use<> {
        let FirstTry { call, number, needs_key, made_key, outcome, given_up: first } = first;
        let Some(first) = first else { return ready((outcome, made_key)).left_future() };
        let mut call = made_key.iter().cloned().fold(call, Call::key);
        let extra = call.extra.get_or_insert_default();
        (extra.is_first_try, extra.relay) =
            (false, if first == Code::Timeout { Relay::Second(number) } else { Relay::None });
        let (sent, rest_ms) = (Instant::now(), call.timeout_ms - SHARED_MS);
        let slow = if role == Role::Creator { &self.creators_slow } else { &self.slow };
        let second = send(slow, call.timeout_ms(rest_ms), needs_key).map(move |(outcome, later_key)| {
            (of_both_tries(first, given_up(&outcome, sent, rest_ms), outcome), made_key.or(later_key))
        });
        // Boxed, so that the common case moves a small future about.
        Box::pin(second).right_future()
    }

    /// Says true once the object's owner has started every call for it that was asked here just after `began`.
    /// After `SHARED_MS`, such a call may have moved to the other session, and so the answer is false.
    pub fn has_started_all(&self, role: Role, object: &str, began: Instant) -> impl Future<Output = bool> + use<> {
        let left_ms = move || (SHARED_MS - SLACK_MS).saturating_sub(began.elapsed().as_millis() as u32);
        let answer = self.shared(role).request(Call::new(object, Op::Absence).timeout_ms(left_ms()));
        answer.map(move |outcome| left_ms() > 0 && outcome.err().is_none_or(|error| error.code == Code::Exists))
    }

    /// Returns once the shared session has all that this object's owner had sent it before the call.
    pub async fn catch_up(&self, role: Role, object: &str) {
        let question = Call::new(object, Op::Absence).timeout_ms(SHARED_MS);
        while self.shared(role).request(question.clone()).await.is_err_and(|error| error.code.is_transient()) {
            tokio::time::sleep(CATCH_UP_RETRY).await;
        }
    }
}

struct FirstTry {
    call: Call,
    /// Both copies bear it.
    number: u32,
    /// Whether a second try must make the key, since this one never left.
    needs_key: bool,
    made_key: Option<Key>,
    outcome: Outcome,
    /// The code with which the client gave up, if there is time for a second try.
    given_up: Option<Code>,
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
