//! How the parts of one run keep in step. They meet at objects in the cluster, so they need no network of their
//! own, and their machines' clocks need not agree.

use crate::run::Part;
use anyhow::{Context, Result};
use lanternfall_client::Client;
use lanternfall_model::protocol::{Create, Write};
use lanternfall_model::{Code, Error, Packed, Value, limits};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub type Sums = BTreeMap<String, f64>;

const POLL: Duration = Duration::from_millis(20);
/// All the parts poll one node, so many parts each poll less often.
const POLL_PER_PART: Duration = Duration::from_millis(1);
const PATIENCE_TO_ARRIVE: Duration = Duration::from_secs(120);
/// Long enough for the slowest part to fill or audit its share.
const PATIENCE_TO_CATCH_UP: Duration = Duration::from_secs(900);

pub struct Meeting {
    client: Client,
    part: Part,
    /// Names this run, and is the same in all its parts.
    pub run: u32,
}

fn number(state: &Packed, field: &str) -> Option<f64> {
    match Value::read(state.field(field.as_bytes())) {
        Value::Number(number) => Some(number),
        _ => None,
    }
}

fn fields(sums: &Sums) -> Packed {
    Packed::map(sums.iter().map(|(key, value)| (key.as_str(), Packed::number(*value))))
}

impl Meeting {
    /// Waits until every part of `workload` has started.
    pub async fn join(client: &Client, workload: &str, part: Part) -> Result<Meeting> {
        let client = client.with_timeout(Duration::from_millis(limits::TIMEOUT_MS.into()));
        let mut meeting = Meeting { client, part, run: rand::random_range(1..u32::MAX) };
        if part.count > 1 {
            let name: String = workload.chars().filter(char::is_ascii_alphanumeric).take(64).collect();
            let lobby = format!("bench-lobby:{name}-of-{}", part.count);
            let arrival =
                async { if part.index == 0 { meeting.host(&lobby).await } else { meeting.enter(&lobby).await } };
            let late = || format!("not all {} parts started within {PATIENCE_TO_ARRIVE:?}", part.count);
            meeting.run = tokio::time::timeout(PATIENCE_TO_ARRIVE, arrival).await.with_context(late)??;
        }
        Ok(meeting)
    }

    /// The first part clears the lobby of earlier runs, and answers each guest's random ticket with its negative.
    async fn host(&self, lobby: &str) -> Result<u32> {
        allow(Code::NotFound, insist(|| self.client.delete(lobby)).await)?;
        insist(|| self.client.create(lobby, Create::default())).await?;
        let tickets = self.wait_for(lobby, |state| state.len() == self.part.count - 1).await?;
        let mut answers: Sums = tickets.into_iter().map(|(guest, ticket)| (guest, -ticket)).collect();
        answers.insert("run".into(), self.run.into());
        insist(|| self.client.write(lobby, Write { set: fields(&answers), ..Write::default() })).await?;
        Ok(self.run)
    }

    async fn enter(&self, lobby: &str) -> Result<u32> {
        let (guest, ticket) = (format!("part-{}", self.part.index + 1), f64::from(self.run));
        loop {
            if let Some(found) = allow(Code::NotFound, insist(|| self.client.get(lobby)).await)? {
                let shown = number(&found.state, &guest);
                if shown == Some(-ticket) {
                    return Ok(number(&found.state, "run").context("the lobby names no run")? as u32);
                } else if shown != Some(ticket) {
                    let write = Write { set: fields(&[(guest.clone(), ticket)].into()), ..Write::default() };
                    allow(Code::NotFound, insist(|| self.client.write(lobby, write.clone())).await)?;
                }
            }
            self.pause().await;
        }
    }

    /// Waits for every part to reach `step`, and gives them all the sums of their numbers.
    pub async fn add_up(&self, step: &str, mut numbers: Sums) -> Result<Sums> {
        if self.part.count == 1 {
            return Ok(numbers);
        }
        let id = format!("bench-{}:{step}", self.run);
        numbers.insert("parts".into(), 1.0);
        allow(Code::Exists, insist(|| self.client.create(&id, Create::default())).await)?;
        insist(|| self.client.write(&id, Write { add: fields(&numbers), ..Write::default() })).await?;
        let all_came = self.wait_for(&id, |sums| sums["parts"] == self.part.count as f64);
        let late = || format!("another part did not reach the step {step:?} within {PATIENCE_TO_CATCH_UP:?}");
        let sums = tokio::time::timeout(PATIENCE_TO_CATCH_UP, all_came).await.with_context(late)??;
        numbers.extend(sums);
        Ok(numbers)
    }

    async fn pause(&self) {
        tokio::time::sleep(POLL.max(POLL_PER_PART * self.part.count as u32)).await;
    }

    async fn wait_for(&self, id: &str, is_ready: impl Fn(&Sums) -> bool) -> Result<Sums> {
        loop {
            let state = insist(|| self.client.get(id)).await?.state;
            let sums = if state.has_fields() { serde_json::from_value(state.to_json())? } else { Sums::new() };
            if is_ready(&sums) {
                return Ok(sums);
            }
            self.pause().await;
        }
    }
}

/// The parts meet just after their load, while the cluster may still be refusing.
async fn insist<T, F: IntoFuture<Output = Result<T, Error>>>(call: impl Fn() -> F) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(error) if error.code == Code::Overloaded && began.elapsed() < PATIENCE_TO_ARRIVE => {
                tokio::time::sleep(POLL).await
            }
            outcome => return outcome,
        }
    }
}

fn allow<T>(code: Code, outcome: Result<T, Error>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code == code => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
