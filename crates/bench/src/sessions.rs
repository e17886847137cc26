//! A lane's sessions with the cluster, each of which stands for one game server.

use anyhow::{Context, Result};
use lanternfall_client::{Call, Client, ClusterFile, Pipeline};
use lanternfall_model::protocol::{Op, Outcome};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// One `Pipeline` over many clients. Sending and hearing cost nothing for a client that has no part in them.
pub struct Sessions<'a> {
    clients: &'a [Client],
    pipeline: Pipeline,
    /// The client whose calls the pipeline has buffered.
    current: usize,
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

impl Sessions<'_> {
    pub fn of(clients: &[Client]) -> Sessions<'_> {
        Sessions { clients, pipeline: clients[0].pipeline(), current: 0 }
    }

    pub fn submit(&mut self, tag: u64, call: Call) {
        let at = session_of(&call, self.clients.len());
        if at != self.current {
            self.flush();
            self.current = at;
        }
        self.pipeline.submit(tag, call);
    }

    pub fn flush(&mut self) {
        self.pipeline.flush_to(&self.clients[self.current]);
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
