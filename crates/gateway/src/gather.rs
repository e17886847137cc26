//! Asks every node about itself, for the cluster's overview, logs and usage.
//!
//! Nothing is exchanged until someone asks. In a large cluster the nodes are split into about √N groups, and one
//! member asks the rest of each and merges their answers, so no node opens more than about 2√N connections.

use crate::Gateway;
use crate::caller::Caller;
use crate::cluster::NodeLoad;
use crate::failure::Answer;
use crate::log_ring::{Cursor, Entry, Filter};
use axum::Json;
use axum::body::Body;
use axum::http::{Request, header};
use futures_util::future::join_all;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use lanternfall_client::{ClusterFile, transport::Dialer};
use lanternfall_model::{Code, Error, Name, NodeId, Role, ShardMap};
use lanternfall_world::ScriptUse;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::Semaphore, time::timeout};

pub const PATH: &str = "/internal/gather";
/// A node that takes longer counts as down.
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
const GROUP_TIMEOUT: Duration = Duration::from_millis(1_200);
pub const NODES_ASKED_DIRECTLY: usize = 32;
const GATHERS_AT_ONCE: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    Load,
    Usage { creator: Option<Name> },
    Logs { filter: Filter, after: Option<Cursor> },
}

/// Some nodes' answers, merged.
#[derive(Default, Serialize, Deserialize)]
pub struct Gathered {
    pub loads: Vec<NodeLoad>,
    pub scripts: Vec<ScriptUse>,
    pub lines: Vec<Entry>,
    /// Where each node's log ends.
    pub ends: Cursor,
    pub unreachable: Vec<NodeId>,
}

impl Gathered {
    fn merge(parts: Vec<Gathered>, question: &Question) -> Gathered {
        let mut all = Gathered::default();
        for part in parts {
            all.loads.extend(part.loads);
            all.scripts.extend(part.scripts);
            all.lines.extend(part.lines);
            all.ends.extend(part.ends);
            all.unreachable.extend(part.unreachable);
        }
        all.scripts.sort_by(|one, other| (&one.creator, &one.script).cmp(&(&other.creator, &other.script)));
        all.scripts.dedup_by(|more, sum| {
            let is_same = (&more.creator, &more.script) == (&sum.creator, &sum.script);
            if is_same {
                sum.handlers += more.handlers;
                sum.suspensions += more.suspensions;
                sum.errors += more.errors;
                sum.cpu_ns += more.cpu_ns;
            }
            is_same
        });
        if let Question::Logs { filter, after } = question {
            filter.keep_page(&mut all.lines, after.is_some(), |entry| entry.seq);
        }
        all
    }
}

#[derive(Serialize, Deserialize)]
struct Errand {
    question: Question,
    nodes: Vec<NodeId>,
}

pub struct Gatherer {
    dialer: Dialer,
    places: Semaphore,
}

impl Gatherer {
    pub fn new(cluster: &ClusterFile) -> Result<Gatherer, Error> {
        Ok(Gatherer { dialer: Dialer::new(cluster.ca.as_deref())?, places: Semaphore::new(GATHERS_AT_ONCE) })
    }
}

pub async fn answer_peer(caller: Caller, body: Body) -> Answer<Json<Gathered>> {
    caller.require(Role::Operator, "ask nodes about themselves")?;
    let Errand { question, nodes } = caller.json(body).await?;
    Ok(Json(caller.gateway.ask_each(&*caller.gateway.map().await?, &question, &nodes).await))
}

impl Gateway {
    pub async fn gather(&self, question: &Question) -> Result<Gathered, Error> {
        let busy = |_| Code::Overloaded.because("this node is already asking the cluster too many questions");
        let _place = self.gatherer.places.try_acquire().map_err(busy)?;
        let map = &*self.map().await?;
        let nodes: Vec<NodeId> = map.nodes.iter().map(|node| node.id).collect();
        if nodes.len() <= NODES_ASKED_DIRECTLY {
            return Ok(self.ask_each(map, question, &nodes).await);
        }
        let groups = nodes.chunks(nodes.len().isqrt()).map(|group| self.ask_group(map, question, group));
        Ok(Gathered::merge(join_all(groups).await, question))
    }

    async fn ask_group(&self, map: &ShardMap, question: &Question, group: &[NodeId]) -> Gathered {
        let delegate = group[self.config.node as usize % group.len()];
        match timeout(GROUP_TIMEOUT, self.send_errand(map, delegate, question, group)).await {
            Ok(Some(gathered)) => gathered,
            _ => self.ask_each(map, question, group).await,
        }
    }

    async fn ask_each(&self, map: &ShardMap, question: &Question, nodes: &[NodeId]) -> Gathered {
        let answers = nodes.iter().map(|&node| async move {
            let answer = async {
                match node == self.config.node {
                    true => self.answer(question).await.ok(),
                    false => self.send_errand(map, node, question, &[node]).await,
                }
            };
            let answer = timeout(NODE_TIMEOUT, answer).await.ok().flatten();
            answer.unwrap_or_else(|| Gathered { unreachable: vec![node], ..Gathered::default() })
        });
        Gathered::merge(join_all(answers).await, question)
    }

    async fn answer(&self, question: &Question) -> Result<Gathered, Error> {
        let (node, mut own) = (self.config.node, Gathered::default());
        match question {
            Question::Load => own.loads.push(NodeLoad::of(self, &self.status().await?)),
            Question::Usage { creator } => {
                own.scripts = self.status().await?.scripts;
                own.scripts.retain(|script| creator.as_ref().is_none_or(|creator| *creator == script.creator));
            }
            Question::Logs { filter, after } => {
                let after = after.as_ref().map(|after| after.get(&node).copied().unwrap_or(0));
                let (lines, end) = self.config.logs.select(node, filter, after);
                (own.lines, own.ends) = (lines, Cursor::from([(node, end)]));
            }
        }
        Ok(own)
    }

    async fn send_errand(&self, map: &ShardMap, to: NodeId, question: &Question, nodes: &[NodeId]) -> Option<Gathered> {
        let host = map.node(to)?.http.split_once("://")?.1.trim_end_matches('/');
        let mut question = question.clone();
        if let Question::Logs { after: Some(after), .. } = &mut question {
            after.retain(|node, _| nodes.contains(node));
        }
        let request = Request::post(PATH)
            .header(header::HOST, host)
            .header(header::AUTHORIZATION, format!("Bearer {}", self.config.cluster.token))
            .header(header::CONNECTION, "close")
            .body(serde_json::to_string(&Errand { question, nodes: nodes.to_vec() }).ok()?)
            .ok()?;
        let stream = self.gatherer.dialer.dial(self.config.via.get(host).map_or(host, String::as_str)).await.ok()?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.ok()?;
        let exchange = async move { sender.send_request(request).await?.into_body().collect().await };
        let (body, _) = tokio::join!(exchange, connection);
        serde_json::from_slice(&body.ok()?.to_bytes()).ok()
    }
}
