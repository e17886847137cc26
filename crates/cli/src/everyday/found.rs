//! `lanternfall found`: begins a world on blank nodes, or gives an old world its id.
//!
//! Each request has one node call the roll of those that are still missing, so the pauses here set the whole cluster's pace.

use super::Common;
use super::http::Http;
use crate::terminal::warn;
use lanternfall_model::protocol::Key;
use lanternfall_model::{Code, Error, NodeId};
use lanternfall_world::{DRAWN_WORLD_IDS, Founding, FoundingStage};
use serde_json::json;
use std::time::{Duration, Instant};

const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// So the node that calls the roll gets about 2,000 answers a second at most.
const PAUSE_PER_MISSING_NODE: Duration = Duration::from_micros(500);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
const RUNS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Give up once no further node has answered for this long
    #[arg(long, value_name = "S", default_value_t = 60)]
    patience_s: u64,
}

#[derive(Clone, Copy, PartialEq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Founded,
    Named,
    Existed,
}

pub async fn run(Args { patience_s }: Args, common: &Common) -> anyhow::Result<()> {
    // `up` renames the cluster file as soon as the world is founded, so it is not read again afterwards.
    let for_overview = common.http()?;
    let (mut attempt, mut reported_at) = (Attempt::new(common.http()?)?, Instant::now());
    let (outcome, Founding { world, nodes, .. }) = loop {
        let (waits_for, pause) = match attempt.step()? {
            Step::Done(outcome, founding) => break (outcome, founding),
            Step::Waiting { waits_for, pause } => (waits_for, pause),
        };
        if attempt.progressed_at.elapsed() > Duration::from_secs(patience_s) {
            return Err(Code::Refused.because(format!("{waits_for}. It is safe to run `found` again")).into());
        }
        if reported_at.elapsed() >= REPORT_INTERVAL {
            warn(waits_for);
            reported_at = Instant::now();
        }
        tokio::time::sleep(pause).await;
    };
    let text = match outcome {
        Outcome::Founded => {
            let overview = for_overview.get("/v1/cluster", &[]).unwrap_or_default();
            let founded = format!("founded world {world:08x}, and its {nodes} nodes are ready");
            [vec![founded], super::zones::describe(&overview, RUNS_SHOWN)].concat().join("\n")
        }
        Outcome::Named => {
            format!("the world exists, and had no id. It is now {world:08x}, and nothing else has changed")
        }
        Outcome::Existed => format!(
            "world {world:08x} exists already, so nothing was founded. To found another, stop every node, joiners too, and \
             empty all their folders"
        ),
    };
    common.answer(json!({ "outcome": outcome, "world": format!("{world:08x}"), "nodes": nodes }), text);
    Ok(())
}

/// One run of the command.
pub struct Attempt {
    http: Http,
    /// The id that it proposes.
    id: u32,
    was_unnamed: bool,
    /// The furthest stage, and the most nodes that were present in it.
    progress: Option<(FoundingStage, usize)>,
    progressed_at: Instant,
}

pub enum Step {
    Done(Outcome, Founding),
    Waiting { waits_for: String, pause: Duration },
}

impl Attempt {
    pub fn new(http: Http) -> anyhow::Result<Attempt> {
        let id = (getrandom::u32()? % DRAWN_WORLD_IDS.end).max(DRAWN_WORLD_IDS.start);
        Ok(Attempt { http: http.probing(), id, was_unnamed: false, progress: None, progressed_at: Instant::now() })
    }

    pub fn step(&mut self) -> anyhow::Result<Step> {
        let (body, key) = (json!({ "world": self.id }), Key::Caller(format!("found-{}", self.id)));
        let founding = match self.http.post::<Founding>("/v1/cluster/found", &body, &key) {
            Ok(founding) => founding,
            Err(failure) => {
                let error = failure.downcast::<Error>()?;
                return if error.code.is_transient() {
                    Ok(self.wait(error.message.to_string(), 0))
                } else {
                    Err(error.into())
                };
            }
        };
        self.was_unnamed |= founding.stage == FoundingStage::Unnamed;
        if let Some(outcome) = self.outcome_of(&founding) {
            return Ok(Step::Done(outcome, founding));
        }
        let progress = Some((founding.stage, founding.nodes - founding.missing.len()));
        if progress > self.progress {
            (self.progress, self.progressed_at) = (progress, Instant::now());
        }
        Ok(self.wait(describe(&founding), founding.missing.len()))
    }

    fn outcome_of(&self, founding: &Founding) -> Option<Outcome> {
        match founding.stage {
            FoundingStage::Blank | FoundingStage::Unnamed => None,
            FoundingStage::Founded if !self.was_unnamed && founding.world != self.id => Some(Outcome::Existed),
            FoundingStage::Founded if !founding.missing.is_empty() => None,
            FoundingStage::Founded => Some(if self.was_unnamed { Outcome::Named } else { Outcome::Founded }),
        }
    }

    fn wait(&self, waits_for: String, missing: usize) -> Step {
        Step::Waiting { waits_for, pause: pause(self.progressed_at.elapsed(), missing) }
    }
}

fn pause(stalled_for: Duration, missing: usize) -> Duration {
    (PAUSE_MIN + stalled_for / 8 + PAUSE_PER_MISSING_NODE * missing as u32).min(PAUSE_MAX)
}

fn describe(Founding { stage, nodes, missing, .. }: &Founding) -> String {
    let count = format!("{} of {nodes} nodes", nodes - missing.len());
    let present = match stage {
        FoundingStage::Blank => format!("no world has begun yet: {count} have answered"),
        FoundingStage::Unnamed => format!("the world has no id yet: {count} are ready for one"),
        FoundingStage::Founded => format!("the world has its id: {count} are ready"),
    };
    if missing.is_empty() { present } else { format!("{present}, and these are missing: {}", in_runs(missing)) }
}

/// As in "3, 7-12".
fn in_runs(nodes: &[NodeId]) -> String {
    let mut runs = nodes.chunk_by(|one, next| one + 1 == *next);
    let show = |run: &[NodeId]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    let shown = Vec::from_iter(runs.by_ref().take(RUNS_SHOWN).map(show)).join(", ");
    match runs.flatten().count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_of_missing_nodes_fits_a_line() {
        assert_eq!(in_runs(&[3, 7, 8, 9, 11]), "3, 7-9, 11");
        assert!(in_runs(&Vec::from_iter((1..=2_000).step_by(2))).ends_with("37, 39 and 980 more"));
    }

    #[test]
    fn the_roll_is_called_less_often_the_more_are_missing_and_the_longer_nothing_changes() {
        assert!(pause(Duration::ZERO, 4) < Duration::from_millis(50));
        assert!(pause(Duration::ZERO, 2_000) >= Duration::from_secs(1));
        assert_eq!(pause(Duration::from_secs(60), 1), PAUSE_MAX);
    }
}
