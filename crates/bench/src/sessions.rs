//! A lane's sessions with the cluster, each of which stands for one game server.

use anyhow::{Context, Result};
use lanternfall_client::{Call, Client, ClusterFile, Pipeline};
use lanternfall_model::protocol::{Op, Outcome};
use lanternfall_model::{Map, NodeId, ShardMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

/// One `Pipeline` over many clients. Sending and hearing cost nothing for a client that has no part in them.
pub struct Sessions<'a> {
    clients: &'a [Client],
    territories: Option<&'a Territories>,
    pipeline: Pipeline,
    /// The calls since the last flush, each with its session and its tag.
    buffered: Vec<(usize, u64, Call)>,
}

/// The sessions of all of a driver's threads, each of which speaks to its own share of the machines. Together they send
/// each shard as few and as large batches as one client would.
pub struct Territories {
    clients: Vec<Client>,
    /// It stays for the whole run, so that an object keeps its session and its order.
    map: Arc<ShardMap>,
    by_home: Map<NodeId, usize>,
}

impl Territories {
    pub fn new(clients: Vec<Client>, map: Arc<ShardMap>) -> Territories {
        let mut nodes = Vec::from_iter(&map.nodes);
        nodes.sort_by_key(|node| (node.cell, &node.address));
        let machines = Vec::from_iter(nodes.chunk_by(|one, other| one.address == other.address));
        let mut by_home = Map::default();
        for (at, machine) in machines.iter().enumerate() {
            by_home.extend(machine.iter().map(|node| (node.id, at * clients.len() / machines.len())));
        }
        Territories { clients, map, by_home }
    }

    fn session_of(&self, call: &Call) -> usize {
        self.by_home[&self.map.shard_of(&call.object).members[0]]
    }
}

/// Opens `count` more sessions.
pub async fn connect(cluster: &ClusterFile, count: usize) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(Client::connect(cluster).await.context("cannot connect as many clients as --clients asks for")?);
    }
    Ok(clients)
}

/// An avatar's events and the writes to that avatar share a session, and so keep their order. So do the events that
/// name no avatar and go to one object.
fn session_of(call: &Call, sessions: usize) -> usize {
    if sessions == 1 {
        return 0;
    }
    let sender = match &call.op {
        Op::Event { avatar: Some(avatar), .. } => avatar,
        _ => &call.object,
    };
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(sender.as_bytes()) % sessions as u64) as usize
}

impl<'a> Sessions<'a> {
    pub fn of(own: &'a [Client], territories: Option<&'a Territories>) -> Sessions<'a> {
        let clients = territories.map_or(own, |territories| &territories.clients);
        Sessions { clients, territories, pipeline: own[0].pipeline(), buffered: Vec::new() }
    }

    pub fn submit(&mut self, tag: u64, call: Call) {
        let session = match self.territories {
            Some(territories) => territories.session_of(&call),
            None => session_of(&call, self.clients.len()),
        };
        if self.clients.len() == 1 {
            self.pipeline.submit(tag, call);
        } else {
            self.buffered.push((session, tag, call));
        }
    }

    pub fn flush(&mut self) {
        self.buffered.sort_by_cached_key(|(session, ..)| *session);
        let mut current = 0;
        for (session, tag, call) in self.buffered.drain(..) {
            if session != current {
                self.pipeline.flush_to(&self.clients[std::mem::replace(&mut current, session)]);
            }
            self.pipeline.submit(tag, call);
        }
        self.pipeline.flush_to(&self.clients[current]);
    }

    pub fn in_flight(&self) -> usize {
        self.pipeline.in_flight()
    }

    /// Waits for some outcomes, and appends them. Safe to cancel.
    pub async fn drain(&mut self, into: &mut Vec<(u64, Outcome)>) {
        self.flush();
        self.pipeline.drain(into).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::protocol::Write;
    use lanternfall_model::{Packed, Set};

    #[test]
    fn avatars_use_every_session_and_each_keeps_to_one() {
        let mut used = Set::default();
        for avatar in (0..2_000).map(|badge| format!("walker-{badge}")) {
            let event =
                Op::Event { name: "touch".into(), args: Packed::NIL, avatar: Some((*avatar).into()), offer: None };
            let session = session_of(&Call::new("hall:door", event), 100);
            assert_eq!(session_of(&Call::new(&*avatar, Op::Write(Write::default())), 100), session);
            used.insert(session);
        }
        assert_eq!(used.len(), 100);
    }
}
