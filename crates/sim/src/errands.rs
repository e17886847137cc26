//! One request of every kind, and one script call of every kind, on a world that has healed and come to rest.
//!
//! They go one at a time to new objects, so none has a reason to fail. A storm's checkers must accept most refusals,
//! and would pass a node that refuses some kind of work always, or ever since a fault.

use crate::check::{Verdict, progress};
use crate::cluster::{ClientIndex, Cluster, RequestId, event_op};
use crate::workload::{self, COINS, Plan};
use fastrand::Rng;
use lanternfall_client::{Call, Peek};
use lanternfall_model::limits::{self, Capacities};
use lanternfall_model::mending::Mend;
use lanternfall_model::protocol::{Key, Op, Reply, Supply, Transfer, Write};
use lanternfall_model::{Items, Name, OPERATOR, Offer, Packed, SECOND, format_name, script_object_id};
use serde_json::{Value as Json, json};

struct Errands<'a> {
    cluster: &'a mut Cluster,
    client: ClientIndex,
}

fn coins(count: u64) -> Items {
    Items::of([(COINS, count)])
}

pub fn run(cluster: &mut Cluster, client: ClientIndex, rng: &mut Rng) -> Verdict {
    let [stall, buyer] = ["stall", "buyer"].map(|kind| format_name!("errand{}:{kind}", rng.u8(..)));
    let has_keys_left = cluster.setup.capacities.keys_per_holder == Capacities::default().keys_per_holder;
    let mut errands = Errands { cluster, client };
    let script = script_object_id(OPERATOR, "actor");
    for op in [Op::Deploy { source: workload::source(8) }, Op::Deploy { source: workload::source(9) }, Op::Rollback] {
        errands.ask(&script, op)?;
    }
    errands.ask(&script, Op::Source)?;
    for id in [&stall, &buyer] {
        errands.ask(id, Plan::creation(&OPERATOR.into(), &coins(10), 0))?;
    }
    errands.run_script(&stall, &buyer)?;
    let Reply::Object(view) = errands.ask(&buyer, Op::Get { items: true })? else {
        return Err("a read got no view".into());
    };
    let write = Write { set: Packed::map([("errand", Packed::number(1.0))]), ..Write::default() };
    errands.ask(&buyer, Op::Write(Write { if_version: Some(view.version), ..write.clone() }))?;
    if has_keys_left {
        errands.submit(Call::new(buyer.clone(), Op::Write(write.clone())).key(Key::Caller("errand".into())))?;
    }
    let peek = errands.cluster.peek(client, Peek::new(buyer.clone(), limits::DEFAULT_MAX_AGE_MS));
    errands.wait(peek, "a peek")?;
    let supply = |mint, burn| Op::Supply(Box::new(Supply { write: write.clone(), mint, burn }));
    // The buyer began with 10 coins, and the script took 3 and gave 1.
    for op in [
        supply(coins(2), Items::NONE),
        Mend {
            entries: vec![("notes".into(), "errand".into(), Packed::number(1.0))],
            state_version: Some(2),
            ..Mend::default()
        }
        .into_op(),
        Op::Transfer(Box::new(Transfer { to: stall.clone(), give: coins(4), take: Items::NONE })),
        Op::Transfer(Box::new(Transfer { to: stall.clone(), give: Items::NONE, take: coins(1) })),
        Op::Transfers { limit: 10, supply: true },
        Op::List { after: Name::default(), limit: 10 },
        supply(Items::NONE, coins(7)),
        Op::Delete,
    ] {
        errands.ask(&buyer, op)?;
    }
    Ok(())
}

impl Errands<'_> {
    fn ask(&mut self, object: &Name, op: Op) -> Result<Reply, String> {
        self.submit(Call::new(object.clone(), op))
    }

    fn submit(&mut self, call: Call) -> Result<Reply, String> {
        progress::await_room_in_logs(self.cluster)?;
        let what: String = format!("{call:?}").chars().take(120).collect();
        let request = self.cluster.submit(self.client, call);
        self.wait(request, &what)
    }

    fn wait(&mut self, request: RequestId, what: &str) -> Result<Reply, String> {
        self.cluster.wait(request).map_err(|error| format!("on a healed world, {error}, for {what}"))
    }

    /// Each call has its place in the list as its tag. Those that run a handler later leave that tag, plus 100.
    fn run_script(&mut self, stall: &Name, buyer: &Name) -> Verdict {
        let later = |tag: usize| json!({ "tag": tag + 100, "closes": true });
        let mut steps = json!([
            { "op": "send", "id": stall, "handler": later(0) },
            { "op": "after", "name": "_alarm", "ms": 1, "handler": later(1) },
            { "op": "read", "id": buyer },
            { "op": "read_all", "ids": [buyer, stall], "opts": { "fresh": true } },
            { "op": "count", "id": buyer, "item": COINS },
            { "op": "items", "id": buyer },
            { "op": "write", "id": buyer, "guarded": true, "add": { "total": 2 } },
            { "op": "call", "id": buyer, "handler": later(7) },
            { "op": "trade", "with": buyer, "take": { COINS: 3 } },
            { "op": "trade", "with": buyer, "give": { COINS: 1 } },
            { "op": "lock", "name": "till" },
            { "op": "watch", "id": buyer },
            { "op": "unwatch", "id": buyer },
            { "op": "emit" },
            { "op": "sleep", "ms": 1 },
            { "op": "spawn", "name": "child", "handler": { "tag": 0, "steps": [{ "op": "destroy", "tag": 0 }] } },
        ]);
        // `_init` changes the buyer, which would fail the guarded write.
        self.ask(buyer, event_op("run", json!({ "tag": 0 }), None, None))?;
        self.cluster.run_for(SECOND / 3);
        steps.as_array_mut().into_iter().flatten().enumerate().for_each(|(tag, step)| step["tag"] = tag.into());
        let offer = Offer::new(coins(3), Items::NONE);
        let event = event_op("run", json!({ "tag": 0, "steps": steps }), Some(buyer), Some(offer));
        let Reply::Result { result, .. } = self.ask(stall, event)? else { return Err("an event got no result".into()) };
        let notes: Vec<Json> = serde_json::from_value(result.to_json()).map_err(|error| error.to_string())?;
        if let Some(note) = notes.iter().find(|note| !note["error"].is_null()) {
            let step = &steps[note["tag"].as_u64().unwrap_or(0) as usize];
            return Err(format!("on a healed world, a script's {step} raised {}", note["error"]));
        }
        let Reply::Object(view) = self.ask(stall, Op::Get { items: true })? else {
            return Err("a read got no view".into());
        };
        let state = view.state.to_json();
        let has_run = [100, 101].iter().all(|tag| state[workload::field_of(*tag)] == 1);
        if has_run { Ok(()) } else { Err(format!("on a healed world, a send or timer has not run: {state}")) }
    }
}
