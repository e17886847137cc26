//! Asks every node about itself, for the cluster's overview, logs, costs and traces.
//!
//! Nothing is exchanged until someone asks, and the questions ride the grid, so none opens a connection. In a large
//! cluster the nodes are split into about √N groups, and one member asks the rest of each and merges their answers, so
//! that no node takes in more than about 2√N pages of a log.

use crate::cluster::NodeLoad;
use crate::cost_ring::Ranking;
use crate::log_ring::{Cursor, Entry, Filter};
use crate::upgrade::NodeBuild;
use crate::{Gateway, reach};
use futures_util::future::join_all;
use lanternfall_model::diagnosis::{TopQuery, Trace, TraceQuery};
use lanternfall_model::{Code, Error, Name, NodeId, Principal, Role};
use lanternfall_world::{Absence, ScriptUse, Testimony};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

/// A node that takes longer counts as down.
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
const GROUP_TIMEOUT: Duration = Duration::from_millis(1_200);
pub const NODES_ASKED_DIRECTLY: usize = 32;
const GATHERS_AT_ONCE: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// Any answer will do.
    Presence,
    Load,
    Build,
    AbsenceOf(NodeId),
    Usage {
        creator: Option<Name>,
    },
    Logs {
        filter: Filter,
        after: Option<Cursor>,
    },
    Top(TopQuery),
    Traces {
        query: TraceQuery,
        is_operator: bool,
    },
    /// These nodes are about to be declared lost.
    Claim {
        claim: u64,
        nodes: Vec<NodeId>,
    },
    SaveBars(Vec<u64>),
}

/// Some nodes' answers, merged.
#[derive(Default, Serialize, Deserialize)]
pub struct Gathered {
    pub loads: Vec<NodeLoad>,
    pub builds: Vec<NodeBuild>,
    pub absences: Vec<Absence>,
    pub scripts: Vec<ScriptUse>,
    pub ranking: Ranking,
    pub traces: Vec<Trace>,
    pub lines: Vec<Entry>,
    /// Where each node's log ends.
    pub ends: Cursor,
    /// Whether some node has dropped lines past the cursor.
    pub has_gap: bool,
    pub unreachable: Vec<NodeId>,
    pub testimonies: Vec<Testimony>,
    /// How many have the bars on their disks.
    pub savers: usize,
}

impl Gathered {
    fn merge(parts: Vec<Gathered>, question: &Question) -> Gathered {
        let mut all = Gathered::default();
        for part in parts {
            all.loads.extend(part.loads);
            all.builds.extend(part.builds);
            all.absences.extend(part.absences);
            all.testimonies.extend(part.testimonies);
            all.savers += part.savers;
            all.scripts.extend(part.scripts);
            all.ranking.append(part.ranking);
            all.traces.extend(part.traces);
            all.lines.extend(part.lines);
            all.ends.extend(part.ends);
            all.has_gap |= part.has_gap;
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
        match question {
            Question::Logs { filter, after } => filter.keep_page(&mut all.lines, after.is_some(), |entry| entry.seq),
            Question::Top(query) => all.ranking.merge_rows(query),
            Question::Traces { query, .. } => {
                all.traces.sort_by_key(|trace| std::cmp::Reverse(trace.unix_ms));
                all.traces.truncate(query.limit as usize);
            }
            _ => {}
        }
        all
    }
}

#[derive(Serialize, Deserialize)]
struct Errand {
    question: Question,
    nodes: Vec<NodeId>,
}

/// A client's `Diagnosis` or another gateway's errand, in JSON, as is the answer.
pub struct Inquiry {
    pub holder: Principal,
    pub question: String,
    pub reply: Box<dyn FnOnce(Result<String, Error>) + Send>,
}

pub struct Gatherer {
    places: Semaphore,
}

impl Default for Gatherer {
    fn default() -> Gatherer {
        Gatherer { places: Semaphore::new(GATHERS_AT_ONCE) }
    }
}

pub async fn answer_inquiries(gateway: Arc<Gateway>, mut inquiries: mpsc::Receiver<Inquiry>) {
    while let Some(Inquiry { holder, question, reply }) = inquiries.recv().await {
        let gateway = gateway.clone();
        tokio::spawn(async move {
            if let Ok(diagnosis) = serde_json::from_str(&question) {
                return reply(gateway.diagnose(&holder, diagnosis).await);
            }
            if holder.role != Role::Operator {
                return reply(Err(Code::Denied.because("only an operator can ask nodes about themselves")));
            }
            reply(match serde_json::from_str(&question) {
                Ok(Errand { question, nodes }) => Ok(to_json(&gateway.ask_each(&question, &nodes).await)),
                Err(cause) => Err(Code::Invalid.because(format!("malformed question: {cause}"))),
            })
        });
    }
}

pub fn to_json(message: &impl Serialize) -> String {
    serde_json::to_string(message).expect("every key is a name or a number")
}

impl Gateway {
    pub async fn gather(&self, question: &Question) -> Result<Gathered, Error> {
        let busy = |_| Code::Overloaded.because("this node is already asking the cluster too many questions");
        let _place = self.gatherer.places.try_acquire().map_err(busy)?;
        let map = self.map().await?;
        let nodes: Vec<NodeId> = map.nodes.iter().map(|node| node.id).collect();
        let gathered = if nodes.len() <= NODES_ASKED_DIRECTLY {
            self.ask_each(question, &nodes).await
        } else {
            let groups = nodes.chunks(nodes.len().isqrt()).map(|group| self.ask_group(question, group));
            Gathered::merge(join_all(groups).await, question)
        };
        let elsewhere = reach::nodes_elsewhere(&map, self.config.node);
        let is_alone = !elsewhere.is_empty() && elsewhere.iter().all(|node| gathered.unreachable.contains(node));
        if is_alone { Err(reach::cut_off()) } else { Ok(gathered) }
    }

    async fn ask_group(&self, question: &Question, group: &[NodeId]) -> Gathered {
        let delegate = group[self.config.node as usize % group.len()];
        match timeout(GROUP_TIMEOUT, self.send_errand(delegate, question, group)).await {
            Ok(Some(gathered)) => gathered,
            _ => self.ask_each(question, group).await,
        }
    }

    async fn ask_each(&self, question: &Question, nodes: &[NodeId]) -> Gathered {
        let answers = nodes.iter().map(|&node| async move {
            let answer = async {
                match node == self.config.node {
                    true => self.answer(question).await.ok(),
                    false => self.send_errand(node, question, &[node]).await,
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
            Question::Presence => {}
            Question::Load => {
                let holdings = self.ask_core(|core| core.holdings()).await?;
                own.loads.push(NodeLoad::of(self, &self.status().await?, holdings));
            }
            Question::Claim { claim, nodes } => {
                let (claim, nodes) = (*claim, nodes.clone());
                own.testimonies.push(self.ask_core(move |core| core.claim_lost(claim, nodes)).await?);
            }
            Question::SaveBars(numbers) => {
                let numbers = numbers.clone();
                own.savers = self.ask_core(move |core| core.save_bars(&numbers)).await?.into();
            }
            Question::Build => own.builds.push(NodeBuild::of(self).await?),
            &Question::AbsenceOf(absent) => {
                own.absences.push(self.ask_core(move |core| core.absence_of(absent)).await?)
            }
            Question::Usage { creator } => {
                own.scripts = self.ask_core(|core| core.script_uses().to_vec()).await?;
                own.scripts.retain(|script| creator.as_ref().is_none_or(|creator| *creator == script.creator));
            }
            Question::Top(query) => own.ranking = self.config.recordings.costs.rank(query, std::time::Instant::now()),
            Question::Traces { query, is_operator } => {
                own.traces = self.config.recordings.traces.select(query, *is_operator)
            }
            Question::Logs { filter, after } => {
                let after = after.as_ref().map(|after| after.get(&node).copied().unwrap_or(0));
                let (lines, end) = self.config.logs.select(node, filter, after);
                (own.lines, own.ends) = (lines, Cursor::from([(node, end)]));
                own.has_gap = after.is_some_and(|after| self.config.logs.has_dropped(filter.creator.as_ref(), after));
            }
        }
        Ok(own)
    }

    pub async fn send_errand(&self, to: NodeId, question: &Question, nodes: &[NodeId]) -> Option<Gathered> {
        let mut question = question.clone();
        if let Question::Logs { after: Some(after), .. } = &mut question {
            after.retain(|node, _| nodes.contains(node));
        }
        let errand = to_json(&Errand { question, nodes: nodes.to_vec() });
        serde_json::from_str(&self.sessions.shared(Role::Operator).inquire(to, errand).await.ok()?).ok()
    }
}
