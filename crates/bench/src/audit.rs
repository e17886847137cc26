//! The audit after a run: are items conserved but for what requests have minted and burned, and was each acknowledged request applied exactly once?
//!
//! Objects are read one by one, not as a snapshot, and a request that timed out may still be applying. So a count
//! that does not add up is believed only when a second one finds that nothing has moved.

use crate::census::{Census, recount};
use crate::lanes::Lanes;
use crate::meeting::{Meeting, Sums};
use crate::tally::Tally;
use crate::workload::Stream;
use anyhow::Result;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const COUNTS: usize = 8;
const BETWEEN_COUNTS: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Audit {
    /// `None` if the world could not be read back.
    pub conserved: Option<bool>,
    /// Objects that failed the workload's audit, and requests that were lost or applied twice.
    pub wrong: u64,
    pub problems: Vec<String>,
}

pub struct Auditor<'a> {
    pub lanes: &'a Lanes,
    pub meeting: &'a Meeting,
    pub streams: &'a [Stream],
    pub before: &'a Census,
    pub tally: &'a Tally,
    pub progress: &'a ProgressBar,
}

impl Auditor<'_> {
    pub async fn audit(&self) -> Audit {
        self.count_until_settled().await.unwrap_or_else(|error| Audit {
            problems: vec![format!("the audit could not finish: {error:#}")],
            ..Audit::default()
        })
    }

    async fn count_until_settled(&self) -> Result<Audit> {
        let (mut audit, mut digest) = (Audit::default(), None);
        for count in 1..=COUNTS {
            self.progress.reset();
            let progress = self.progress.clone();
            let after = Census::sum(self.lanes.each(async move |lane| recount(lane, &progress).await).await?);
            let mut sums = self.changes(&after);
            sums.insert("moved".into(), f64::from(digest.replace(after.digest) != Some(after.digest)));
            let sums = self.meeting.add_up(&format!("audit-{count}"), sums).await?;
            audit = judge(&sums, after.audit.first_wrong);
            if audit.problems.is_empty() || sums["moved"] == 0.0 {
                break;
            }
            tokio::time::sleep(BETWEEN_COUNTS).await;
        }
        Ok(audit)
    }

    /// This part's findings, in a form that can be added to the other parts'.
    fn changes(&self, after: &Census) -> Sums {
        let gains = after.items_gained_since(self.before);
        let mut sums: Sums = gains.into_iter().map(|(item, gain)| (format!("item/{item}"), gain)).collect();
        for (field, count) in &after.counts {
            sums.insert(format!("rise/{field}"), count - self.before.counts[field]);
        }
        for (stream, tally) in self.streams.iter().zip(&self.tally.streams) {
            for (field, each) in &stream.counted_in {
                *sums.entry(format!("least/{field}")).or_default() += each * tally.applied as f64;
                *sums.entry(format!("most/{field}")).or_default() +=
                    each * (tally.applied + tally.perhaps_applied) as f64;
            }
            for (item, each) in &stream.mints {
                *sums.entry(format!("item/{item}")).or_default() -= each * tally.applied as f64;
                let doubt = if *each < 0.0 { "perhaps-burned" } else { "perhaps-minted" };
                *sums.entry(format!("{doubt}/{item}")).or_default() += each * tally.perhaps_applied as f64;
            }
        }
        sums.insert("failed".into(), after.audit.wrong as f64);
        sums
    }
}

fn judge(sums: &Sums, first_failed: Option<String>) -> Audit {
    let mut audit = Audit { conserved: Some(true), wrong: sums["failed"] as u64, problems: Vec::new() };
    if audit.wrong > 0 {
        let example = first_failed.map(|object| format!(", such as {object}")).unwrap_or_default();
        audit.problems.push(format!("{} objects failed the workload's audit{example}", audit.wrong));
    }
    for (key, &change) in sums {
        let doubt = |what, item| sums.get(&format!("perhaps-{what}/{item}")).copied().unwrap_or(0.0);
        if let Some(item) = key.strip_prefix("item/")
            && !(doubt("burned", item)..=doubt("minted", item)).contains(&change)
        {
            audit.conserved = Some(false);
            audit.problems.push(format!("the total of {item} has changed by {change:+}"));
        }
        if let Some(field) = key.strip_prefix("rise/") {
            let (least, most) = (sums[&format!("least/{field}")], sums[&format!("most/{field}")]);
            if !(least..=most).contains(&change) {
                audit.wrong += (least - change).max(change - most).ceil() as u64;
                audit
                    .problems
                    .push(format!("`{field}` rose by {change}, but the requests that applied make {least} to {most}"));
            }
        }
    }
    audit
}
