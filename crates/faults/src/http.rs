//! The HTTP API, spoken as its documentation describes it and translated to the library's requests and replies.

use crate::record::Bound;
use anyhow::{Context, Result};
use lanternfall_client::{ClusterFile, transport};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, NodeId, Packed};
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::time::Duration;

const KEY_HEADER: &str = "Idempotency-Key";
const QUERY_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Http {
    client: reqwest::Client,
    token: String,
    urls: BTreeMap<NodeId, String>,
}

impl Http {
    pub fn new(cluster: &ClusterFile) -> Result<Http> {
        let mut client = reqwest::Client::builder().no_proxy();
        let roots = cluster.ca.as_deref().map(transport::trust_roots).transpose()?;
        let tls =
            rustls::ClientConfig::builder_with_provider(transport::crypto()).with_safe_default_protocol_versions()?;
        let tls = tls.with_root_certificates(roots.unwrap_or_else(rustls::RootCertStore::empty));
        client = client.use_preconfigured_tls(tls.with_no_client_auth());
        let urls = cluster.nodes.iter().map(|node| (node.id, node.http.clone())).collect();
        Ok(Http { client: client.build()?, token: cluster.token.clone(), urls })
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.urls.keys().copied().collect()
    }

    fn to(&self, node: NodeId, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.urls[&node])).bearer_auth(&self.token)
    }

    pub fn request(&self, node: NodeId, id: &str, op: &Op, bound: Option<Bound>) -> RequestBuilder {
        let object = format!("/v1/objects/{id}");
        let (method, path, mut body) = match op {
            Op::Get { .. } => return self.to(node, Method::GET, &object).query(&bound),
            Op::Delete => return self.to(node, Method::DELETE, &object),
            Op::Withdraw { avatar } => return self.to(node, Method::DELETE, &format!("{object}/offers/{avatar}")),
            Op::Create(create) => (Method::PUT, object, json!(create)),
            Op::SetScript { script, init } => {
                (Method::PUT, format!("{object}/script"), json!({"script": script, "init": init}))
            }
            Op::Write(write) => (Method::PATCH, object, json!(write)),
            Op::Supply(supply) => (Method::PATCH, object, json!({"mint": supply.mint, "burn": supply.burn})),
            Op::Event { name, args, avatar, offer } => (
                Method::POST,
                format!("{object}/events/{name}"),
                json!({"args": args, "avatar": avatar, "offer": offer}),
            ),
            Op::Transfer(trade) => {
                let body = json!({"from": id, "to": trade.to, "give": trade.give, "take": trade.take});
                (Method::POST, "/v1/transfers".into(), body)
            }
            _ => unreachable!("the load makes no other request"),
        };
        body.as_object_mut().expect("bodies are maps").retain(|_, value| !value.is_null());
        self.to(node, method, &path).json(&body)
    }

    pub fn holding(&self, token: &str) -> Http {
        Http { token: token.into(), ..self.clone() }
    }

    pub async fn batch(&self, node: NodeId, lines: String) -> reqwest::Result<Response> {
        self.to(node, Method::POST, "/v1/batch").body(lines).send().await?.error_for_status()
    }

    pub async fn watch(&self, node: NodeId, id: &str) -> reqwest::Result<Response> {
        self.to(node, Method::GET, &format!("/v1/objects/{id}/watch")).send().await?.error_for_status()
    }

    async fn query(&self, node: NodeId, path: &str) -> reqwest::Result<Response> {
        self.to(node, Method::GET, path).timeout(QUERY_TIME).send().await?.error_for_status()
    }

    /// Sooner than `/readyz`, so that the next fault may strike while the node takes its shards back.
    pub async fn is_ready(&self, node: NodeId) -> bool {
        let Ok(page) = self.query(node, "/metrics").await else { return false };
        page.text().await.is_ok_and(|page| page.lines().any(|line| line == "lanternfall_ready 1"))
    }

    /// What the manual tells an operator to wait for.
    pub async fn says_ready(&self, node: NodeId) -> bool {
        self.query(node, "/readyz").await.is_ok()
    }

    /// Whether `status` at this node calls all these nodes up, and has no shard wait.
    pub async fn calls_all_well(&self, node: NodeId) -> bool {
        let Ok(answer) = self.query(node, "/v1/cluster").await else { return false };
        let Ok(status) = answer.json::<Json>().await else { return false };
        let is_up = |id: &NodeId| {
            status["nodes"].as_array().into_iter().flatten().any(|it| it["id"] == *id && it["up"] == true)
        };
        self.nodes().iter().all(is_up) && status["waiting"] == json!([])
    }

    /// Gives the new creator's token.
    pub async fn make_creator(&self, name: &str) -> Result<String> {
        let request =
            self.to(self.nodes()[0], Method::POST, "/v1/tokens").json(&json!({"role": "creator", "name": name}));
        let answer: Json = request.send().await?.error_for_status()?.json().await?;
        answer["token"].as_str().map(String::from).context("the answer has no token")
    }

    /// Who owns the object, as `node` has it.
    pub async fn owner(&self, node: NodeId, id: &str) -> Option<NodeId> {
        let answer: Json = self.query(node, &format!("/v1/objects/{id}/owner")).await.ok()?.json().await.ok()?;
        answer["node"].as_u64()?.try_into().ok()
    }

    pub async fn map_version(&self) -> Result<u64> {
        let answer: Json = self.query(self.nodes()[0], "/v1/cluster").await?.json().await?;
        answer["map_version"].as_u64().context("the cluster's status has no map version")
    }

    /// One unlabelled metric, from each node.
    pub async fn metric(&self, name: &str) -> Result<Vec<f64>> {
        let mut values = Vec::new();
        for node in self.nodes() {
            let text = self.query(node, "/metrics").await?.text().await?;
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            values.push(value.with_context(|| format!("node {node} has no metric {name}"))?.parse()?);
        }
        Ok(values)
    }
}

pub fn with_key(request: RequestBuilder, key: Option<&str>) -> RequestBuilder {
    key.into_iter().fold(request, |request, key| request.header(KEY_HEADER, key))
}

/// The outcome, and the key that the node returned. A body of the wrong shape becomes an `invalid` error, which no
/// checker accepts.
pub async fn outcome_of(request: RequestBuilder, op: &Op) -> Option<(Outcome, Option<String>)> {
    let response = request.send().await.ok()?;
    let key = response.headers().get(KEY_HEADER).and_then(|key| key.to_str().ok()).map(String::from);
    let (succeeded, text) = (response.status().is_success(), response.text().await.ok()?);
    let outcome = serde_json::from_str(&text).ok().and_then(|body| parse(op, succeeded, body));
    Some((outcome.unwrap_or_else(|| Err(Code::Invalid.because(format!("unreadable answer: {text}")))), key))
}

fn parse(op: &Op, succeeded: bool, body: Json) -> Option<Outcome> {
    if !succeeded {
        return serde_json::from_value(body["error"].clone()).ok().map(Err);
    }
    let number = |field: &str| body[field].as_u64();
    Some(Ok(match op {
        Op::Get { .. } => Reply::Object(serde_json::from_value(body).ok()?),
        Op::Delete => Reply::Version(0),
        Op::Withdraw { .. } => Reply::Count(body["withdrawn"].as_bool()?.into()),
        Op::Event { .. } => Reply::Result { result: Packed::from_json(&body["result"]), version: number("version")? },
        Op::Transfer(_) => {
            Reply::Transferred { from_version: number("from_version")?, to_version: number("to_version")? }
        }
        _ => Reply::Version(number("version")?),
    }))
}
