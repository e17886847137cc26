//! Tells the operator why this node has become a shard's owner.

use super::Node;
use lanternfall_log::Vacancy;
use lanternfall_model::{MS, NodeId, ShardId, ShardMap};

fn describe(map: &ShardMap, node: NodeId) -> String {
    map.node(node).map_or(format!("node {node}"), |info| format!("node {node} on machine {}", info.address))
}

impl Node {
    pub(super) fn log_takeover(&mut self, shard: ShardId, vacancy: Vacancy) {
        let link = &mut self.cx.link;
        let map = link.routes.map();
        let cause = match vacancy {
            Vacancy::NewShard => return,
            Vacancy::Unknown => "it has had no owner since this node started".into(),
            Vacancy::Silence { owner, span } => format!("{} was silent for {} ms", describe(map, owner), span / MS),
            Vacancy::Handover(owner) => format!("{} handed it over", describe(map, owner)),
            Vacancy::Resignation(owner) => format!("{} stepped down", describe(map, owner)),
        };
        link.incidents.note(link.now, "takeover", || format!("shard {shard}, because {cause}"));
    }
}
