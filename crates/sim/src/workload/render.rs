//! Steps as the requests that clients send, and as the tables that `actor.luau` runs.

use super::{Action, Bound, COINS, GEMS, Part, Plan, SECRET, Tag};
use crate::cluster::event_op;
use crate::cluster::forced_op;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Key, Op, Supply, Transfer, Wanted, Write};
use lanternfall_model::{Items, Name, Packed, Role, format_name};
use serde_json::{Value as Json, json};

/// Longer than any storm, so that most requests learn their outcome.
pub const CLIENT_TIMEOUT_MS: u32 = 30_000;

pub fn source(edition: u8) -> String {
    include_str!("actor.luau").replace("EDITION = 0", &format!("EDITION = {edition}"))
}

pub fn field_of(tag: Tag) -> String {
    format!("t-{tag:05}")
}

fn additions(tag: Tag, bumps: bool) -> Json {
    without_blanks(json!({ field_of(tag): 1, "total": bumps.then_some(1) }))
}

/// Drops nulls and empty tables, which a script cannot tell from absent fields or from each other.
fn without_blanks(mut table: Json) -> Json {
    let blank = |value: &Json| value.is_null() || *value == json!([]) || *value == json!({});
    table.as_object_mut().expect("it is a table").retain(|_, value| !blank(value));
    table
}

impl Plan {
    /// The object's `_init` fails for this many spells before it succeeds.
    pub fn creation(creator: &Name, items: &Items, failures: u8) -> Op {
        let state = Packed::from_json(&json!({ "total": 0, "diary": "", SECRET: 1, "failures": failures }));
        let (script, creator) = (Some("actor".into()), Some(creator.clone()));
        Op::Create(Box::new(Create { script, state, items: items.clone(), creator }))
    }

    /// Whom a client's event speaks for. Two in three that have no buyer go to one of two visitors, if their client may.
    pub fn avatar_of(&self, tag: Tag) -> Option<Name> {
        if let Some((buyer, _)) = &self.handler(tag)?.offer {
            return Some(buyer.clone());
        }
        let mut senders = self.sendings.iter().filter(|sending| sending.tag == tag);
        let has_visitor = !tag.is_multiple_of(3) && senders.all(|it| self.holders[it.client].role != Role::Creator);
        has_visitor.then(|| format_name!("visitor{}", tag % 3))
    }

    /// The function that runs a handler's steps. Three in four sales that begin with their trade say so plainly.
    fn name_of(&self, tag: Tag) -> &'static str {
        if self.handler(tag).is_some_and(|handler| handler.passes) {
            return "pass";
        }
        let first = self.handler(tag).filter(|handler| handler.offer.is_some()).and_then(|sale| sale.steps.first());
        let trades_first = first.is_some_and(|step| matches!(self.action(*step), Action::Trade { .. }));
        if trades_first && !tag.is_multiple_of(4) { "sell" } else { "run" }
    }

    /// The call that a client makes for a step with no parent. Peeks and announcements are not calls.
    pub fn call(&self, tag: Tag) -> Call {
        let step = &self.steps[tag];
        let op = match &step.action {
            Action::Handler(handler) => {
                let offer = handler.offer.clone().map(|(_, offer)| offer);
                event_op(self.name_of(tag), self.table(tag), self.avatar_of(tag).as_deref(), offer)
            }
            Action::Read { part, .. } => Op::Get { items: *part == Part::Whole },
            Action::Write { bumps, coins, .. } => {
                let write = Write { add: Packed::from_json(&additions(tag, *bumps)), ..Write::default() };
                let amount = Items::of([(COINS, coins.unsigned_abs())]);
                match coins.signum() {
                    0 => Op::Write(write),
                    1 => Op::Supply(Box::new(Supply { write, mint: amount, burn: Items::NONE })),
                    _ => Op::Supply(Box::new(Supply { write, mint: Items::NONE, burn: amount })),
                }
            }
            Action::Trade { with, give, take } => {
                Op::Transfer(Box::new(Transfer { to: with.clone(), give: give.clone(), take: take.clone() }))
            }
            Action::Create { gems, failures } => {
                Plan::creation(&self.creators[tag % self.creators.len()], &Items::of([(GEMS, *gems)]), *failures)
            }
            Action::Delete => Op::Delete,
            Action::Deploy { edition } => forced_op(Wanted::Source(source(*edition))),
            Action::Rollback => forced_op(Wanted::Previous),
            Action::Visit(visit) => self.market.event(visit, tag),
            other => unreachable!("a client cannot {other:?}"),
        };
        let call = Call::new(step.host.clone(), op).timeout_ms(step.timeout_ms.unwrap_or(CLIENT_TIMEOUT_MS));
        if step.keyed { call.key(Key::Caller(format!("key-{tag}"))) } else { call }
    }

    /// One in four sent or timed handlers fails with no effect until this long after it was sent or set.
    fn balks_ms(&self, handler: Tag) -> Option<u64> {
        let due_ms = match self.action(self.steps[handler].parent?) {
            Action::Send { .. } => 0,
            Action::After { ms, .. } => *ms,
            _ => return None,
        };
        handler.is_multiple_of(4).then_some(due_ms + handler as u64 * 37 % 900)
    }

    fn tables(&self, tags: &[Tag]) -> Json {
        tags.iter().map(|tag| self.table(*tag)).collect()
    }

    fn table(&self, tag: Tag) -> Json {
        let step = &self.steps[tag];
        let mut opts = json!({ "timeout_ms": step.timeout_ms, "key": step.keyed.then(|| format!("key-{tag}")) });
        let host_of = |handler: &Tag| &self.steps[*handler].host;
        let mut table = match &step.action {
            Action::Handler(handler) => {
                json!({ "steps": self.tables(&handler.steps), "closes": handler.closes, "doomed": self.tables(&handler.doomed),
                    "balks_ms": self.balks_ms(tag) })
            }
            Action::Mark => json!({ "op": "mark" }),
            Action::Claim => json!({ "op": "claim" }),
            Action::Bump { ms } => json!({ "op": "bump", "ms": ms }),
            Action::Read { ids, part, bound } => {
                match bound {
                    Bound::Fresh => opts["fresh"] = true.into(),
                    Bound::Ms(ms) => opts["max_age_ms"] = (*ms).into(),
                    Bound::Default => {}
                }
                match (part, &ids[..]) {
                    (Part::Count(item), _) => json!({ "op": "count", "id": ids[0], "item": item }),
                    (Part::Items, _) => json!({ "op": "items", "id": ids[0] }),
                    (_, [id]) => json!({ "op": "read", "id": id }),
                    _ => json!({ "op": "read_all", "ids": ids }),
                }
            }
            Action::Write { id, guarded, bumps, .. } => {
                json!({ "op": "write", "id": id, "guarded": guarded, "add": additions(tag, *bumps) })
            }
            Action::Call { handler } => {
                if let Some((_, offer)) = self.handler(*handler).and_then(|handler| handler.offer.as_ref()) {
                    opts["offer"] =
                        without_blanks(json!({ "give": offer.give.0.to_json(), "want": offer.want.0.to_json() }));
                }
                json!({ "op": "call", "id": host_of(handler), "name": self.name_of(*handler), "handler": self.table(*handler) })
            }
            Action::Send { handler } => {
                json!({ "op": "send", "id": host_of(handler), "handler": self.table(*handler) })
            }
            Action::Trade { with, give, take } => {
                json!({ "op": "trade", "with": with, "give": give.0.to_json(), "take": take.0.to_json() })
            }
            Action::All { branches } => {
                json!({ "op": "all", "branches": branches.iter().map(|steps| self.tables(steps)).collect::<Json>() })
            }
            Action::Lock { name } => json!({ "op": "lock", "name": name }),
            Action::Sleep { ms } => json!({ "op": "sleep", "ms": ms }),
            Action::Spin { rounds } => json!({ "op": "spin", "rounds": rounds }),
            Action::Emit => json!({ "op": "emit" }),
            Action::Watch { id, max_hz } => json!({ "op": "watch", "id": id, "max_hz": max_hz }),
            Action::Unwatch { id } => json!({ "op": "unwatch", "id": id }),
            Action::After { name, ms, handler } => {
                json!({ "op": "after", "name": name, "ms": ms, "handler": self.table(*handler) })
            }
            Action::Every { ms, times, lasts_ms } => {
                json!({ "op": "every", "ms": ms, "times": times, "lasts_ms": lasts_ms })
            }
            Action::Cancel { name } => json!({ "op": "cancel", "name": name }),
            Action::Spawn { handler } => {
                json!({ "op": "spawn", "name": host_of(handler).rsplit(':').next(), "handler": self.table(*handler) })
            }
            Action::Destroy => json!({ "op": "destroy" }),
            other => unreachable!("a script cannot {other:?}"),
        };
        table["tag"] = tag.into();
        if step.parent.is_some() {
            table["opts"] = without_blanks(opts);
            table["attempts"] = step.keyed.then_some(2).into();
        }
        without_blanks(table)
    }
}
