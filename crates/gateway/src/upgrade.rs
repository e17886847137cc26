//! How far a rolling upgrade has come, and the operator's word that finishes it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::gather::Question;
use crate::{Build, Gateway};
use axum::Json;
use axum::body::Body;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, Error, Format, MAP_OBJECT, NodeId, Role};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// How long a finish waits for every node to take up the new format. One that is later does so at its first frame.
const SPREAD_PATIENCE: Duration = Duration::from_secs(2);
const SPREAD_POLL: Duration = Duration::from_millis(50);
const NODES_NAMED: usize = 20;

#[derive(Serialize, Deserialize)]
pub struct NodeBuild {
    pub id: NodeId,
    /// The one that it writes.
    pub format: Format,
    pub build: Build,
    /// A switch in a process of its own may have been left running.
    pub switch: Build,
}

impl NodeBuild {
    pub(crate) async fn of(gateway: &Gateway) -> Result<NodeBuild, Error> {
        let format = gateway.ask_core(|core| core.world().format).await?;
        let switch = gateway.switch_status().await.ok_or_else(|| Code::Refused.because("the node has no switch"))?;
        Ok(NodeBuild { id: gateway.config.node, format, build: gateway.config.build.clone(), switch: switch.build })
    }

    fn newest_formats(&self) -> [Format; 2] {
        [self.build.formats.newest, self.switch.formats.newest]
    }
}

#[derive(Serialize, Deserialize)]
pub struct Upgrade {
    /// The one that the world is in.
    pub format: Format,
    /// The newest that any node or switch speaks, which a finish would bring.
    pub newest_format: Format,
    pub nodes: Vec<NodeBuild>,
    /// The nodes that do not speak the newest format, or whose switches do not.
    pub old: Vec<NodeId>,
    pub absent: Vec<NodeId>,
}

impl Upgrade {
    async fn survey(gateway: &Gateway) -> Result<Upgrade, Error> {
        let gathered = gateway.gather(&Question::Build).await?;
        Ok(Upgrade::of(gathered.builds, gathered.unreachable))
    }

    fn of(nodes: Vec<NodeBuild>, absent: Vec<NodeId>) -> Upgrade {
        let format = nodes.iter().map(|node| node.format).max().unwrap_or_default();
        let newest_format = nodes.iter().flat_map(NodeBuild::newest_formats).max().unwrap_or_default();
        let old = nodes.iter().filter(|node| node.newest_formats() != [newest_format; 2]).map(|node| node.id).collect();
        Upgrade { format, newest_format, nodes, old, absent }
    }

    /// What the operator must do before a finish, if anything.
    pub fn obstacle(&self) -> Option<String> {
        let Upgrade { newest_format, old, absent, .. } = self;
        let steps = [
            (old, format!("Restart these nodes and their switches with a build that speaks format {newest_format}")),
            (absent, "Start or drain these nodes, which do not answer".into()),
        ];
        let steps = steps.iter().filter(|(nodes, _)| !nodes.is_empty());
        let steps = Vec::from_iter(steps.map(|(nodes, step)| format!("{step}: {}", list(nodes))));
        (!steps.is_empty()).then(|| steps.join(". "))
    }
}

fn list(nodes: &[NodeId]) -> String {
    let named = Vec::from_iter(nodes.iter().take(NODES_NAMED).map(NodeId::to_string)).join(", ");
    if nodes.len() > NODES_NAMED { format!("{named} and {} more", nodes.len() - NODES_NAMED) } else { named }
}

pub(crate) async fn status(caller: Caller) -> Answer<Json<Upgrade>> {
    caller.require(Role::Operator, "see an upgrade")?;
    Ok(Json(Upgrade::survey(&caller.gateway).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Finish {
    /// The command of 0.4.0 sends it.
    #[serde(default, rename = "force")]
    _force: bool,
}

/// Safe to repeat.
pub(crate) async fn finish(caller: Caller, body: Body) -> Answer<Json<Upgrade>> {
    caller.require(Role::Operator, "finish an upgrade")?;
    let Finish { .. } = caller.json(body).await?;
    // It is read first, so that the director can tell whether the survey has missed a node that joined.
    let last_node = caller.gateway.map().await?.plan.last_node;
    let mut upgrade = Upgrade::survey(&caller.gateway).await?;
    if let Some(obstacle) = upgrade.obstacle() {
        Err(Code::Conflict.because(format!("the world stays in format {}. {obstacle}", upgrade.format)))?;
    }
    let format = upgrade.newest_format;
    caller.read(MAP_OBJECT, Op::Admin(Box::new(Admin::Upgrade { format, last_node }))).await?;

    let finished_at = Instant::now();
    while upgrade.nodes.iter().any(|node| node.format < format) && finished_at.elapsed() < SPREAD_PATIENCE {
        tokio::time::sleep(SPREAD_POLL).await;
        upgrade = Upgrade::survey(&caller.gateway).await.unwrap_or(upgrade);
    }
    Ok(Json(Upgrade { format, ..upgrade }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Formats;

    /// Each node has the newest format of its own build, and of its switch's.
    fn survey(newest: &[(u8, u8)], absent: &[NodeId]) -> Upgrade {
        let build =
            |newest| Build { formats: Formats { oldest: Format(8), newest: Format(newest) }, ..Build::of("c0") };
        let node = |(id, &(own, switch))| NodeBuild { id, format: Format(8), build: build(own), switch: build(switch) };
        Upgrade::of((1..).zip(newest).map(node).collect(), absent.to_vec())
    }

    #[test]
    fn an_old_node_an_old_switch_or_an_absent_node_stands_in_the_way() {
        let ready = survey(&[(9, 9), (9, 9)], &[]);
        assert_eq!((ready.format, ready.newest_format, ready.obstacle()), (Format(8), Format(9), None));
        assert!(survey(&[(9, 9), (8, 9), (9, 8)], &[]).obstacle().unwrap().ends_with("format 9: 2, 3"));
        assert!(survey(&[(8, 9), (8, 8)], &[]).obstacle().unwrap().ends_with("format 9: 1, 2"));
        assert!(survey(&[(9, 9)], &[2]).obstacle().unwrap().ends_with("do not answer: 2"));
    }
}
