//! Creators who share a region, for the stories of what one can do to another or to a node.

use crate::world::world_of;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Batch, Create, Op, Outcome, Request, ToClient, ToNode};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal, Role, format_name, wire};
use lanternfall_sim::cluster::{Address, ClientIndex, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::Gauges;
use serde_json::{Value as Json, json};
use std::{cell::RefCell, rc::Rc};

/// Node 1 owns the region. A step takes as long as its largest budget, so a busy core shows in virtual time.
pub struct Plaza {
    pub cluster: Cluster,
    pub region: Name,
    /// The creator `mallory`.
    pub mallory: ClientIndex,
}

pub fn made_by(creator: &str, script: &str, state: Json) -> Create {
    let (script, creator) = (Some(script.into()), Some(creator.into()));
    Create { script, state: Packed::from_json(&state), items: Items::NONE, creator }
}

pub fn event(name: &str, args: Json) -> Op {
    event_op(name, args, None, None)
}

pub fn code(outcome: Outcome) -> Option<Code> {
    outcome.err().map(|error| error.code)
}

impl Plaza {
    pub fn new() -> Plaza {
        Plaza::with_steps(4 * MS, 1 << 30)
    }

    pub fn with_steps(step_gap: u64, snapshot_after_bytes: u64) -> Plaza {
        let mut cluster = world_of(Setup { step_gap, snapshot_after_bytes, ..Setup::new(5, 1) });
        cluster.deploy("rogue", include_str!("rogue.luau")).unwrap();
        // A new owner takes shorter steps, and is more patient with a long queue.
        cluster.run_for(1_500 * MS);
        let mallory = cluster.add_client(Principal::new(Role::Creator, "mallory".into()), false);
        Plaza { region: cluster.id_on(1, "plaza"), cluster, mallory }
    }

    pub fn id(&self, name: &str) -> Name {
        format_name!("{}:{name}", self.region)
    }

    /// Makes an object that runs `rogue.luau`.
    pub fn object(&mut self, creator: &str, name: &str, state: Json) -> Name {
        let id = self.id(name);
        self.cluster.call(&id, Op::Create(Box::new(made_by(creator, "rogue", state)))).unwrap();
        id
    }

    pub fn as_mallory(&mut self, id: &str, op: Op) -> RequestId {
        self.cluster.submit(self.mallory, Call::new(id, op).timeout_ms(20_000))
    }

    pub fn gauges(&self) -> Gauges {
        self.cluster.host(1).status().unwrap().gauges
    }

    /// An empty batch that the region's owner will take, and the shard's clock.
    pub fn batch(&mut self) -> (Batch, u64) {
        let (shard, heard) = (self.cluster.map().shard_of(&self.region).id, self.listen());
        self.cluster.send_raw(self.mallory, 1, wire::encode(&ToNode::Locate { shard }));
        self.cluster.run_for(20 * MS);
        let frame = heard.borrow_mut().pop().unwrap();
        let Ok(ToClient::Owner { reign, clock_ms, .. }) = wire::decode(&frame) else { panic!("node 1 is no owner") };
        (
            Batch {
                session: 7,
                shard,
                reign,
                last_slot: u32::MAX,
                heard: 0,
                after: 0,
                round: 0,
                sent: None,
                also_heard: None,
                requests: Vec::new(),
            },
            clock_ms,
        )
    }

    /// Each frame that is sent to Mallory from now on.
    pub fn listen(&mut self) -> Rc<RefCell<Vec<Vec<u8>>>> {
        let (frames, mallory) = (Rc::new(RefCell::new(Vec::new())), Address::Client(self.mallory));
        let kept = frames.clone();
        self.cluster
            .observe(move |packet| kept.borrow_mut().extend((packet.to == mallory).then(|| packet.frame.clone())));
        frames
    }
}

pub fn request(seq: u64, born_ms: u64, object: &Name, op: Op) -> Request {
    Request { seq, born_ms, left_ms: 60_000, object: object.clone(), op, extra: None }
}

#[test]
fn a_failed_call_does_not_show_another_creator_the_private_field_that_it_used() {
    let mut plaza = Plaza::new();
    let bank = plaza.object("alice", "bank", json!({ "_vault": "cellar:hunter2" }));
    let (spy, clerk) = (plaza.object("mallory", "spy", json!({})), plaza.object("alice", "clerk", json!({})));
    let mut call = |from, name| plaza.cluster.event(from, "call", json!({ "id": bank, "name": name })).unwrap();

    let failure = call(&spy, "open_vault");
    assert_eq!(failure["code"], "not_found");
    assert!(!failure.to_string().contains("hunter2"), "{failure}");
    assert!(call(&clerk, "open_vault").to_string().contains("hunter2"));
    assert_eq!(call(&spy, "decline"), json!({ "code": "denied", "message": "members only" }));
}
