//! What the owner of the shard map's object does as the cluster's director.

use super::Owner;
use crate::Report;
use crate::context::Context;
use crate::directory::{self, MAP_ID};
use crate::ledger::{Delta, Effect};
use lanternfall_model::protocol::{Admin, Outcome, Reply};
use lanternfall_model::{Items, NodeId, OPERATOR, ShardMap};
use std::sync::Arc;

impl Owner {
    /// The newest map, saved or not. Until its object exists, every node still has the founding one.
    fn newest_map(&mut self, cx: &Context) -> Arc<ShardMap> {
        let stored = || {
            let mut map = Arc::new(directory::decode(&self.ahead.objects.get(&MAP_ID)?.state));
            directory::relocate(&mut map, cx.link.routes.map());
            Some(map)
        };
        self.newest_map.get_or_insert_with(|| stored().unwrap_or_else(|| cx.link.routes.map().clone())).clone()
    }

    fn publish_map(&mut self, mut map: ShardMap, cx: &mut Context) {
        map.version += 1;
        let state = directory::encode(&map);
        let effect = match self.ahead.objects.get(&MAP_ID) {
            Some(_) => Effect::State { id: MAP_ID, change: Delta::Whole(state) },
            None => {
                Effect::Create { id: MAP_ID, kind: self.kind(&OPERATOR.into(), &None, cx), state, items: Items::NONE }
            }
        };
        self.record(effect, cx);
        self.newest_map = Some(Arc::new(map));
    }

    pub(super) fn administer(&mut self, admin: &Admin, cx: &mut Context) -> Outcome {
        let old = self.newest_map(cx);
        let mut map = ShardMap::clone(&old);
        let node = match admin {
            Admin::Join(node) => directory::join(&mut map, node.clone())?,
            Admin::Drain(node) => directory::drain(&mut map, *node).map(|()| *node)?,
            Admin::Revoke(token) => {
                if let Err(at) = map.revoked.binary_search(token) {
                    map.revoked.insert(at, *token);
                }
                0
            }
        };
        if map != *old {
            self.publish_map(map, cx);
        }
        Ok(Reply::Administered { node, map_version: self.newest_map(cx).version })
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, cx: &mut Context) {
        self.director.handle_report(from, report, cx.link.now);
        let old = self.newest_map(cx);
        if let Some(map) = self.director.plan(&old, cx.link.now) {
            self.publish_map(map, cx);
        }
    }
}
