//! Asks one node after another, until one has a verdict. A change carries a key, so any request may be sent twice.
//!
//! Once a try of a change may have arrived, only its real outcome or `timeout` is told.

use lanternfall_client::{ClusterFile, transport};
use lanternfall_model::{Code, Error};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::io::{BufRead, BufReader, ErrorKind};
use std::time::Duration;
use ureq::Body;
use ureq::http::{Method, Request, Response, StatusCode};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// Nodes send keep-alive comments on a stream, so a longer silence means a dead connection.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// When this many nodes have turned a request away, the trouble is not theirs.
const REFUSALS_MAX: usize = 4;

pub struct Http {
    cluster: ClusterFile,
    agent: ureq::Agent,
    /// The node that answered last.
    preferred: Cell<usize>,
}

#[derive(Deserialize)]
struct Refusal {
    error: Error,
}

impl Http {
    pub fn new(cluster: ClusterFile, timeout: Duration) -> anyhow::Result<Http> {
        let roots =
            cluster.ca.iter().map(|pem| Certificate::from_pem(pem.as_bytes())).collect::<Result<Vec<_>, _>>()?;
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(transport::crypto());
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).tls_config(tls.build());
        let config = config.timeout_connect(Some(timeout)).timeout_recv_response(Some(timeout));
        let agent = config.timeout_per_read(Some(SILENCE_MAX)).build().new_agent();
        Ok(Http { cluster, agent, preferred: Cell::new(0) })
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str, query: &[(&str, String)]) -> anyhow::Result<T> {
        self.ask(path, false, |url, bearer| self.fetch(url, bearer, query), read_json)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &serde_json::Value) -> anyhow::Result<T> {
        self.change(Method::POST, path, &body.to_string())
    }

    pub fn delete<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.change(Method::DELETE, path, "")
    }

    fn change<T: DeserializeOwned>(&self, method: Method, path: &str, body: &str) -> anyhow::Result<T> {
        let key = format!("{:016x}", getrandom::u64().expect("the system has randomness"));
        let send = |url: &str, bearer: &str| {
            let request = Request::builder().method(&method).uri(url).header("Authorization", bearer);
            self.agent.run(request.header("Idempotency-Key", &key).body(body)?)
        };
        self.ask(path, true, send, read_json)
    }

    /// The names and data of server-sent events, until the connection ends.
    pub fn events(
        &self,
        path: &str,
        query: &[(&str, String)],
    ) -> anyhow::Result<impl Iterator<Item = (String, String)> + use<>> {
        let body = self.ask(path, false, |url, bearer| self.fetch(url, bearer, query), Ok)?;
        let lines = BufReader::new(body.into_reader()).lines().map_while(Result::ok);
        let mut event = String::new();
        Ok(lines.filter_map(move |line| {
            if let Some(name) = line.strip_prefix("event:") {
                event = name.trim().to_owned();
            }
            Some((event.clone(), line.strip_prefix("data:")?.to_owned()))
        }))
    }

    fn fetch(&self, url: &str, bearer: &str, query: &[(&str, String)]) -> Result<Response<Body>, ureq::Error> {
        let query = query.iter().map(|(name, value)| (name, value));
        self.agent.get(url).query_pairs(query).header("Authorization", bearer).call()
    }

    fn ask<T>(
        &self,
        path: &str,
        is_change: bool,
        send: impl Fn(&str, &str) -> Result<Response<Body>, ureq::Error>,
        read: impl Fn(Body) -> serde_json::Result<T>,
    ) -> anyhow::Result<T> {
        let (nodes, bearer) = (&self.cluster.nodes, format!("Bearer {}", self.cluster.token));
        let mut last_silence = "the cluster's file lists no nodes".to_owned();
        let (mut last_refusal, mut refusals, mut may_have_applied) = (None, 0, false);
        for at in (0..nodes.len()).map(|step| (self.preferred.get() + step) % nodes.len()) {
            match judge(send(&format!("{}{path}", nodes[at].http), &bearer), &read) {
                Try::Answered(answer) => {
                    self.preferred.set(at);
                    return Ok(answer);
                }
                Try::Verdict(error) => return Err(error.into()),
                Try::TurnedAway(error) => {
                    may_have_applied |= is_change && error.code == Code::Timeout;
                    let is_final = error.code == Code::Denied;
                    (last_refusal, refusals) = (Some(error), refusals + 1);
                    if is_final || refusals == REFUSALS_MAX {
                        break;
                    }
                }
                Try::Silent { cause, may_have_arrived } => {
                    may_have_applied |= is_change && may_have_arrived;
                    last_silence = format!("{}: {cause}", nodes[at].http);
                }
            }
        }
        let silence = || Code::Refused.because(format!("no node answers ({last_silence}); is the cluster running?"));
        Err(if may_have_applied { Error::in_doubt() } else { last_refusal.unwrap_or_else(silence) }.into())
    }
}

enum Try<T> {
    Answered(T),
    /// Every node would say so, of this try and of any earlier one.
    Verdict(Error),
    /// It speaks only for this try.
    TurnedAway(Error),
    Silent {
        cause: String,
        may_have_arrived: bool,
    },
}

fn judge<T>(sent: Result<Response<Body>, ureq::Error>, read: impl Fn(Body) -> serde_json::Result<T>) -> Try<T> {
    let (status, body) = match sent {
        Ok(response) => (response.status(), response.into_body()),
        Err(cause) => return Try::Silent { may_have_arrived: !is_unsent(&cause), cause: cause.to_string() },
    };
    let judged = match status {
        _ if status.is_success() => read(body).map(Try::Answered),
        StatusCode::UNAUTHORIZED
        | StatusCode::TOO_MANY_REQUESTS
        | StatusCode::SERVICE_UNAVAILABLE
        | StatusCode::GATEWAY_TIMEOUT => read_json(body).map(|Refusal { error }| Try::TurnedAway(error)),
        _ => read_json(body).map(|Refusal { error }| Try::Verdict(error)),
    };
    // An answer that is cut short, or a proxy's, says nothing of what the node did.
    judged.unwrap_or_else(|cause| Try::Silent { cause: format!("HTTP {status}, {cause}"), may_have_arrived: true })
}

fn is_unsent(cause: &ureq::Error) -> bool {
    use ureq::{Error::*, Timeout::*};
    match cause {
        Io(error) => error.kind() == ErrorKind::ConnectionRefused,
        _ => matches!(cause, BadUri(_) | Http(_) | HostNotFound | ConnectionFailed | Timeout(Resolve | Connect)),
    }
}

fn read_json<T: DeserializeOwned>(body: Body) -> serde_json::Result<T> {
    serde_json::from_reader(BufReader::new(body.into_reader()))
}
