//! A lane's sessions with the cluster, each of which stands for one game server.

use anyhow::{Context, Result};
use lanternfall_client::{Call, Client, ClusterFile, Pipeline};
use lanternfall_model::protocol::{Op, Outcome};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

type Calls = Vec<(u64, Call)>;
pub type Outcomes = Vec<(u64, Outcome)>;

/// Like a `Pipeline`, over many clients. Sending and hearing cost nothing for a client that has no part in them.
pub struct Sessions {
    sessions: Vec<Session>,
    /// The sessions that have calls to flush.
    filled: Vec<usize>,
    outcomes: UnboundedReceiver<Outcomes>,
    in_flight: usize,
}

struct Session {
    buffered: Calls,
    calls: UnboundedSender<Calls>,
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
    let sender = match &call.op {
        Op::Event { avatar: Some(avatar), .. } => avatar,
        _ => &call.object,
    };
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(sender.as_bytes()) % sessions as u64) as usize
}

async fn relay(mut pipeline: Pipeline, mut calls: UnboundedReceiver<Calls>, outcomes: UnboundedSender<Outcomes>) {
    loop {
        let mut arrived = Vec::new();
        tokio::select! {
            batch = calls.recv() => {
                let Some(batch) = batch else { return };
                batch.into_iter().for_each(|(tag, call)| pipeline.submit(tag, call));
                pipeline.flush();
            }
            () = pipeline.drain(&mut arrived), if pipeline.in_flight() > 0 => drop(outcomes.send(arrived)),
        }
    }
}

impl Sessions {
    pub fn of(clients: &[Client]) -> Sessions {
        let (heard, outcomes) = unbounded_channel();
        let start = |client: &Client| {
            let (calls, to_relay) = unbounded_channel();
            tokio::spawn(relay(client.pipeline(), to_relay, heard.clone()));
            Session { buffered: Vec::new(), calls }
        };
        Sessions { sessions: clients.iter().map(start).collect(), filled: Vec::new(), outcomes, in_flight: 0 }
    }

    pub fn submit(&mut self, tag: u64, call: Call) {
        let at = session_of(&call, self.sessions.len());
        let buffered = &mut self.sessions[at].buffered;
        if buffered.is_empty() {
            self.filled.push(at);
        }
        buffered.push((tag, call));
        self.in_flight += 1;
    }

    pub fn flush(&mut self) {
        for at in self.filled.drain(..) {
            let Session { buffered, calls } = &mut self.sessions[at];
            drop(calls.send(std::mem::take(buffered)));
        }
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Waits for some outcomes. Safe to cancel.
    pub async fn next(&mut self) -> Option<Outcomes> {
        self.outcomes.recv().await.inspect(|outcomes| self.in_flight -= outcomes.len())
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
