//! Telling which requests need nothing of some machines, so that a run can show whether their failure reaches them.

use anyhow::{Context, Result};
use lanternfall_model::protocol::Op;
use lanternfall_model::{NodeId, Set, ShardMap, Value};
use std::sync::Arc;

#[derive(Clone)]
pub struct Bystanders {
    map: Arc<ShardMap>,
    /// The machines' nodes.
    apart: Set<NodeId>,
}

impl Bystanders {
    pub fn to_machines_of(nodes: &[NodeId], map: Arc<ShardMap>) -> Result<Bystanders> {
        let mut apart = Set::default();
        for &node in nodes {
            let address = &map.node(node).with_context(|| format!("the cluster has no node {node}"))?.address;
            apart.extend(map.nodes.iter().filter(|node| node.address == *address).map(|node| node.id));
        }
        Ok(Bystanders { map, apart })
    }

    /// A request needs its object, its avatar, and any ids that are its arguments.
    pub fn include(&self, object: &str, op: &Op) -> bool {
        let is_elsewhere = |id: &str| !self.apart.contains(&self.map.shard_of(id).members[0]);
        let names_nothing_there = |value: Value| match value {
            Value::Text(text) => str::from_utf8(text).map_or(true, is_elsewhere),
            _ => true,
        };
        let Op::Event { args, avatar, .. } = op else { return is_elsewhere(object) };
        let are_args_elsewhere = match args.value() {
            Value::List(ids) => ids.map(Value::read).all(names_nothing_there),
            value => names_nothing_there(value),
        };
        is_elsewhere(object) && avatar.as_deref().is_none_or(is_elsewhere) && are_args_elsewhere
    }
}
