//! Short ways for tests to use a cluster as its operator. Each runs virtual time until it has its answer.

use super::{Cluster, RequestId, Setup};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, ObjectView, Op, Outcome, Reply, Revision, Wanted};
use lanternfall_model::{
    Error, Items, MS, Name, NodeId, OPERATOR, Offer, Packed, SECOND, ShardId, format_name, limits, script_object_id,
};
use serde_json::Value as Json;

const PATIENCE_MS: u32 = 20_000;

pub fn create_op(script: Option<&str>, state: Json, items: &[(&str, u64)]) -> Op {
    let (state, items) = (Packed::from_json(&state), Items::of(items.iter().copied()));
    Op::Create(Box::new(Create { script: script.map(Name::from), state, items, creator: None }))
}

pub fn forced_op(to: Wanted) -> Op {
    Revision { to, replaces: None }.forced(true).into_op()
}

pub fn event_op(name: &str, args: Json, avatar: Option<&str>, offer: Option<Offer>) -> Op {
    Op::Event { name: name.into(), args: Packed::from_json(&args), avatar: avatar.map(Name::from), offer }
}

impl Cluster {
    /// A cluster whose owners are all serving.
    pub fn ready(setup: Setup) -> Cluster {
        let mut cluster = Cluster::new(setup);
        cluster.found(10 * SECOND).expect("every founder answers");
        assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready), "the cluster did not become ready");
        cluster
    }

    /// An id that starts with `prefix` and whose preferred owner is `node`.
    pub fn id_on(&self, node: NodeId, prefix: &str) -> Name {
        let mut ids = (0..100_000).map(|number| format_name!("{prefix}{number}"));
        ids.find(|id| self.map.shard_of(id).members[0] == node).expect("the node is the preferred owner of a shard")
    }

    /// The same for an id in `shard`. A very narrow shard gets an id with no prefix.
    pub fn id_in(&self, shard: ShardId, prefix: &str) -> Name {
        let mut ids = (0..20_000).map(|number| format_name!("{prefix}{number}"));
        ids.find(|id| self.map.shard_of(id).id == shard).unwrap_or_else(|| {
            let info = self.map.shards.iter().find(|it| it.id == shard).expect("the map has the shard");
            lanternfall_model::region_at(info.first_slot)
        })
    }

    /// Submits a request that waits out a failover. No time passes.
    pub fn begin(&mut self, object: &str, op: Op) -> RequestId {
        self.submit(0, Call::new(object, op).timeout_ms(PATIENCE_MS))
    }

    pub fn wait(&mut self, request: RequestId) -> Outcome {
        self.run_until(u64::from(limits::TIMEOUT_MS) * MS + SECOND, |cluster| cluster.outcome(request).is_some());
        self.outcome(request).expect("a request is answered by its deadline").clone()
    }

    pub fn call(&mut self, object: &str, op: Op) -> Outcome {
        let request = self.begin(object, op);
        self.wait(request)
    }

    pub fn deploy(&mut self, name: &str, source: &str) -> Outcome {
        self.call(&script_object_id(OPERATOR, name), Op::Deploy { source: source.into() })
    }

    /// The same, even if it lowers `state_version`.
    pub fn force_deploy(&mut self, name: &str, source: &str) -> Outcome {
        self.call(&script_object_id(OPERATOR, name), forced_op(Wanted::Source(source.into())))
    }

    pub fn create(&mut self, id: &str, script: Option<&str>, state: Json, items: &[(&str, u64)]) -> Outcome {
        self.call(id, create_op(script, state, items))
    }

    /// The handler's result.
    pub fn event(&mut self, id: &str, name: &str, args: Json) -> Result<Json, Error> {
        let request = self.begin(id, event_op(name, args, None, None));
        self.wait_for_result(request)
    }

    pub fn wait_for_result(&mut self, event: RequestId) -> Result<Json, Error> {
        match self.wait(event)? {
            Reply::Result { result, .. } => Ok(result.to_json()),
            other => panic!("an event was answered with {other:?}"),
        }
    }

    /// A fresh read, with items.
    pub fn get(&mut self, id: &str) -> Result<ObjectView, Error> {
        match self.call(id, Op::Get { items: true })? {
            Reply::Object(view) => Ok(*view),
            other => panic!("a read was answered with {other:?}"),
        }
    }
}
