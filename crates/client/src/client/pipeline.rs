//! Calls in bulk, with no future or allocation for each.

use super::Client;
use super::driver::Command;
use super::mailbox::Mailbox;
use crate::Call;
use lanternfall_model::protocol::Outcome;
use std::sync::Arc;

pub(super) type Outcomes = Mailbox<(u64, Outcome)>;

/// Takes calls with tags of the caller's choice, and gives back one outcome for each, in any order.
pub struct Pipeline {
    client: Client,
    buffered: Vec<(u64, Call)>,
    outcomes: Arc<Outcomes>,
    in_flight: usize,
}

impl Pipeline {
    pub(super) fn new(client: Client) -> Pipeline {
        Pipeline { client, buffered: Vec::new(), outcomes: Arc::default(), in_flight: 0 }
    }

    /// Buffers a call until `flush`, from which its deadline and its place in the session's order count.
    pub fn submit(&mut self, tag: u64, call: Call) {
        self.buffered.push((tag, call));
        self.in_flight += 1;
    }

    pub fn flush(&mut self) {
        post(&mut self.buffered, &self.outcomes, &self.client);
    }

    /// Like `flush`, but the buffered calls become another client's. So one pipeline can serve many sessions.
    pub fn flush_to(&mut self, client: &Client) {
        post(&mut self.buffered, &self.outcomes, client);
    }

    /// Calls submitted and not yet drained.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Appends the outcomes that have arrived, without waiting.
    pub fn try_drain(&mut self, into: &mut Vec<(u64, Outcome)>) {
        self.in_flight -= self.outcomes.take(into);
    }

    /// Flushes, waits for at least one outcome, and appends all that have arrived. Safe to cancel.
    pub async fn drain(&mut self, into: &mut Vec<(u64, Outcome)>) {
        self.flush();
        self.outcomes.wait().await;
        self.try_drain(into);
    }
}

fn post(buffered: &mut Vec<(u64, Call)>, outcomes: &Arc<Outcomes>, client: &Client) {
    if !buffered.is_empty() {
        let calls = std::mem::replace(buffered, Vec::with_capacity(buffered.len()));
        client.shared.post(Command::Calls(calls, outcomes.clone()));
    }
}

impl Drop for Pipeline {
    fn drop(&mut self) {
        self.flush();
    }
}
