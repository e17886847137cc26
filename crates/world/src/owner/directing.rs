//! What the owner of the shard map's object does as the cluster's director.

use super::Owner;
use crate::Report;
use crate::context::Context;
use crate::directory::{self, MAP_ID, Register, TOKENS_ID};
use crate::ledger::{Delta, Effect};
use lanternfall_model::protocol::{Admin, Outcome, Reply};
use lanternfall_model::tokens::TokenRequest;
use lanternfall_model::{Items, Name, NodeId, OPERATOR, Packed, ShardMap};
use std::sync::Arc;

impl Owner {
    /// The newest map, saved or not. Until its object exists, every node still has the founding one.
    fn newest_map(&mut self, cx: &Context) -> Arc<ShardMap> {
        let stored = || {
            let mut map = Arc::new(directory::decode(&self.store.objects.get(&MAP_ID)?.state));
            directory::relocate(&mut map, cx.link.routes.map());
            Some(map)
        };
        self.newest_map.get_or_insert_with(|| stored().unwrap_or_else(|| cx.link.routes.map().clone())).clone()
    }

    /// Changes one of the director's objects, which is made when first needed.
    fn amend_own_object(&mut self, id: Name, change: Delta, cx: &mut Context) {
        if self.store.objects.get(&id).is_some() {
            return self.record(Effect::State { id, change }, cx);
        }
        let state = change.applied_to(&Packed::EMPTY_MAP).expect("the director sets fields or all");
        let kind = self.kind(&OPERATOR.into(), &None, cx);
        self.record(Effect::Create { id, kind, state, items: Items::NONE }, cx);
    }

    fn publish_map(&mut self, mut map: ShardMap, cx: &mut Context) {
        map.version += 1;
        self.amend_own_object(MAP_ID, Delta::Whole(directory::encode(&map)), cx);
        self.newest_map = Some(Arc::new(map));
    }

    fn consult_register(&mut self, request: &TokenRequest, cx: &mut Context) -> Outcome {
        let old = self.newest_map(cx);
        let table = self.store.objects.get(&TOKENS_ID).map_or(Packed::EMPTY_MAP, |object| object.state.clone());
        let register = Register { table: &table, revoked: &old.revoked, unix_ms: cx.link.unix_ms };
        let amendment = register.answer(request, &mut cx.link.random)?;
        let patch = amendment.patch();
        if patch.has_fields() {
            self.amend_own_object(TOKENS_ID, Delta::Patch(patch), cx);
        }
        let mut new = amendment.reply.revoked.clone();
        new.retain(|number| old.revoked.binary_search(number).is_err());
        if !new.is_empty() {
            let mut revoked = [&old.revoked[..], &new].concat();
            revoked.sort_unstable();
            self.publish_map(ShardMap { revoked, ..ShardMap::clone(&old) }, cx);
        }
        Ok(Reply::Tokens(amendment.reply))
    }

    pub(super) fn administer(&mut self, admin: &Admin, cx: &mut Context) -> Outcome {
        let old = self.newest_map(cx);
        let mut map = ShardMap::clone(&old);
        let node = match admin {
            Admin::Join(node) => directory::join(&mut map, node.clone())?,
            Admin::Drain(node) => directory::drain(&mut map, *node).map(|()| *node)?,
            Admin::Revoke(number) => {
                self.consult_register(&TokenRequest::Revoke { number: *number, asker: None }, cx)?;
                0
            }
            Admin::Tokens(request) => return self.consult_register(request, cx),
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
