//! Scripts that have crashed or hung a node, which no node may run.
//!
//! Such a script is often in a shard's log, so each new owner would run it again. The node that it struck is its *witness*,
//! and keeps telling all the others. They forget it when they are no longer told, so an operator who lifts it need only
//! go to the witnesses. A node that has forgotten too early becomes a witness itself.

use super::Node;
use crate::PeerMessage;
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND};
use lanternfall_script::{Culprit, Running, Strike, Task};

const TELLING_INTERVAL: Micros = 200 * MS;
const HEARSAY_LIFE: Micros = 60 * SECOND;

#[derive(Default)]
pub struct Condemned {
    witnessed: Vec<Strike>,
    /// Each with the time when it is forgotten.
    heard: Map<Strike, Micros>,
    next_check: Micros,
}

impl Condemned {
    pub fn deadline(&self) -> Micros {
        if self.witnessed.is_empty() && self.heard.is_empty() { Micros::MAX } else { self.next_check }
    }
}

impl Node {
    /// Has the engine say there which script it is working for.
    pub fn show_scripts_in(&mut self, running: &'static Running) {
        self.engine.show_work_in(running);
    }

    /// See `Engine::time_work_by`.
    pub fn time_scripts_by(&mut self, clock: fn() -> u64) {
        self.engine.time_work_by(clock);
    }

    /// The scripts that have struck this node.
    pub fn condemn(&mut self, strikes: Vec<Strike>) {
        self.condemned.witnessed = strikes;
        self.refuse_condemned();
    }

    pub(super) fn hear_of_condemned(&mut self, culprits: Vec<Culprit>) {
        self.hear_of_strikes(culprits.into_iter().map(|culprit| Strike { culprit, task: Task::Whole }).collect());
    }

    pub(super) fn hear_of_strikes(&mut self, strikes: Vec<Strike>) {
        let until = self.cx.link.now + HEARSAY_LIFE;
        self.condemned.heard.extend(strikes.into_iter().map(|strike| (strike, until)));
        self.refuse_condemned();
    }

    pub(super) fn check_condemned(&mut self) {
        let now = self.cx.link.now;
        if now < self.condemned.deadline() {
            return;
        }
        self.condemned.next_check = now + TELLING_INTERVAL;
        self.condemned.heard.retain(|_, until| now < *until);
        self.refuse_condemned();
        if !self.condemned.witnessed.is_empty() {
            let everyone: Vec<NodeId> = self.map().nodes.iter().map(|node| node.id).collect();
            let strikes = self.condemned.witnessed.clone();
            self.cx.link.multicast(&everyone, PeerMessage::Struck(strikes));
        }
    }

    fn refuse_condemned(&mut self) {
        let Condemned { witnessed, heard, .. } = &self.condemned;
        self.engine.refuse(witnessed.iter().chain(heard.keys()).cloned());
    }
}
