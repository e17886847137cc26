//! Asks the first node that answers. A change carries a key, so any request may be sent twice.

use lanternfall_client::{ClusterFile, transport};
use lanternfall_model::{Code, Error};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::io::{BufRead, BufReader};
use std::time::Duration;
use ureq::Body;
use ureq::http::{Method, Request, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// Nodes send keep-alive comments on a stream, so a longer silence means a dead connection.
const SILENCE_MAX: Duration = Duration::from_secs(5);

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
        read_json(self.open(path, query)?)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &serde_json::Value) -> anyhow::Result<T> {
        self.change(Method::POST, path, &body.to_string())
    }

    pub fn delete<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.change(Method::DELETE, path, "")
    }

    fn change<T: DeserializeOwned>(&self, method: Method, path: &str, body: &str) -> anyhow::Result<T> {
        let key = format!("{:016x}", getrandom::u64().expect("the system has randomness"));
        read_json(self.ask(path, |url, bearer| {
            let request = Request::builder().method(&method).uri(url).header("Authorization", bearer);
            self.agent.run(request.header("Idempotency-Key", &key).body(body)?)
        })?)
    }

    /// The names and data of server-sent events, until the connection ends.
    pub fn events(
        &self,
        path: &str,
        query: &[(&str, String)],
    ) -> anyhow::Result<impl Iterator<Item = (String, String)> + use<>> {
        let lines = BufReader::new(self.open(path, query)?.into_reader()).lines().map_while(Result::ok);
        let mut event = String::new();
        Ok(lines.filter_map(move |line| {
            if let Some(name) = line.strip_prefix("event:") {
                event = name.trim().to_owned();
            }
            Some((event.clone(), line.strip_prefix("data:")?.to_owned()))
        }))
    }

    fn open(&self, path: &str, query: &[(&str, String)]) -> anyhow::Result<Body> {
        self.ask(path, |url, bearer| {
            let query = query.iter().map(|(name, value)| (name, value));
            self.agent.get(url).query_pairs(query).header("Authorization", bearer).call()
        })
    }

    fn ask(
        &self,
        path: &str,
        send: impl Fn(&str, &str) -> Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<Body> {
        let (nodes, bearer) = (&self.cluster.nodes, format!("Bearer {}", self.cluster.token));
        let mut last_failure = "the cluster's file lists no nodes".to_owned();
        for at in (0..nodes.len()).map(|step| (self.preferred.get() + step) % nodes.len()) {
            match send(&format!("{}{path}", nodes[at].http), &bearer) {
                Ok(response) if response.status().is_success() => {
                    self.preferred.set(at);
                    return Ok(response.into_body());
                }
                Ok(response) => return Err(read_json::<Refusal>(response.into_body())?.error.into()),
                Err(cause) => last_failure = format!("{}: {cause}", nodes[at].http),
            }
        }
        Err(Code::Refused.because(format!("no node answers ({last_failure}); is the cluster running?")).into())
    }
}

fn read_json<T: DeserializeOwned>(body: Body) -> anyhow::Result<T> {
    Ok(serde_json::from_reader(BufReader::new(body.into_reader()))?)
}
