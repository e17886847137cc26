//! A node's recent script log, in memory. Each creator has a ring, so that a flood pushes out only its own lines.

use lanternfall_model::{Map, Name, NodeId};
use lanternfall_world::LogLine;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

const BYTES_PER_CREATOR: usize = 1 << 20;
const BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    pub creator: Option<Name>,
    pub script: Option<Name>,
    pub object: Option<Name>,
    pub since_ms: Option<u64>,
    pub limit: Option<u32>,
}

impl Filter {
    /// Sorts `lines`, and keeps `limit` of them from one end.
    pub fn keep_page<T>(&self, lines: &mut Vec<T>, from_oldest: bool, seq: impl Fn(&T) -> u64) {
        lines.sort_unstable_by_key(seq);
        let excess = self.limit.map_or(0, |limit| lines.len().saturating_sub(limit as usize));
        if from_oldest { lines.truncate(lines.len() - excess) } else { drop(lines.drain(..excess)) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub node: NodeId,
    /// Rises with each line of a node, also across its restarts unless its clock was put back.
    pub seq: u64,
    #[serde(flatten)]
    pub line: LogLine,
}

/// The last line seen from each node.
pub type Cursor = BTreeMap<NodeId, u64>;

#[derive(Default)]
struct Ring {
    lines: VecDeque<(u64, LogLine)>,
    bytes: usize,
    /// The number of the last line that it has dropped.
    dropped: u64,
}

fn weight(line: &LogLine) -> usize {
    size_of::<LogLine>()
        + line.text.len()
        + line.stack.iter().map(|frame| size_of::<String>() + frame.len()).sum::<usize>()
}

impl Ring {
    /// Drops the oldest lines until the rest fit, and says how many bytes that freed.
    fn shrink_to(&mut self, bytes: usize) -> usize {
        let before = self.bytes;
        while let Some((seq, line)) = self.lines.pop_front_if(|_| self.bytes > bytes) {
            (self.bytes, self.dropped) = (self.bytes - weight(&line), seq);
        }
        before - self.bytes
    }
}

#[derive(Default)]
struct Rings {
    by_creator: Map<Name, Ring>,
    bytes: usize,
    last_seq: u64,
    /// Lines with lower numbers were an earlier process's.
    started: u64,
    /// The last line of any ring that has been emptied and removed.
    dropped: u64,
}

impl Rings {
    /// Whether this cursor is an earlier process's. That one's clock may have been ahead, so a cursor that lies among
    /// this process's numbers must be one of them.
    fn is_foreign(&self, after: u64) -> bool {
        let may_have_had =
            |ring: &Ring| after <= ring.dropped || ring.lines.binary_search_by_key(&after, |it| it.0).is_ok();
        (1..self.started).contains(&after)
            || (after > self.started.max(self.dropped) && !self.by_creator.values().any(may_have_had))
    }
}

pub struct LogRing(Mutex<Rings>);

impl LogRing {
    /// Whatever the node had logged before it started is gone.
    pub fn starting_at(unix_ms: u64) -> LogRing {
        LogRing(Mutex::new(Rings { last_seq: unix_ms * 1_000, started: unix_ms * 1_000, ..Rings::default() }))
    }

    pub fn push(&self, line: LogLine) {
        let rings = &mut *self.0.lock().expect("no holder of the lock panics");
        rings.last_seq = (rings.last_seq + 1).max(line.unix_ms * 1_000);
        rings.bytes += weight(&line);
        let ring = rings.by_creator.entry(line.creator.clone()).or_default();
        ring.bytes += weight(&line);
        ring.lines.push_back((rings.last_seq, line));
        rings.bytes -= ring.shrink_to(BYTES_PER_CREATOR);
        if rings.bytes > BYTES {
            let share = BYTES * 3 / 4 / rings.by_creator.len();
            rings.by_creator.retain(|_, ring| {
                rings.bytes -= ring.shrink_to(share);
                ring.lines.shrink_to_fit();
                if ring.bytes == 0 {
                    rings.dropped = rings.dropped.max(ring.dropped);
                }
                ring.bytes > 0
            });
        }
    }

    /// Whether a line past `after` has been dropped, of this creator or of any, or may have gone with a restart.
    pub(crate) fn has_dropped(&self, creator: Option<&Name>, after: u64) -> bool {
        let rings = self.0.lock().expect("no holder of the lock panics");
        let mut own = rings.by_creator.iter().filter(|(name, _)| creator.is_none_or(|creator| creator == *name));
        rings.is_foreign(after) || rings.dropped > after || own.any(|(_, ring)| ring.dropped > after)
    }

    /// The lines that match, oldest first: the first `limit` past `after`, or without it the last `limit`.
    /// Also the number of the node's last line.
    pub(crate) fn select(&self, node: NodeId, filter: &Filter, after: Option<u64>) -> (Vec<Entry>, u64) {
        let fits = |wanted: &Option<Name>, name: &Name| wanted.as_ref().is_none_or(|wanted| wanted == name);
        let rings = self.0.lock().expect("no holder of the lock panics");
        let after = after.map(|after| if rings.is_foreign(after) { 0 } else { after });
        let mut found = Vec::new();
        for (_, ring) in rings.by_creator.iter().filter(|(creator, _)| fits(&filter.creator, creator)) {
            let newest_first = ring.lines.iter().rev().take_while(|(seq, _)| Some(*seq) > after);
            found.extend(newest_first.filter(|(_, line)| {
                fits(&filter.script, &line.script)
                    && fits(&filter.object, &line.object)
                    && Some(line.unix_ms) >= filter.since_ms
            }));
        }
        filter.keep_page(&mut found, after.is_some(), |(seq, _)| *seq);
        (found.iter().map(|(seq, line)| Entry { node, seq: *seq, line: line.clone() }).collect(), rings.last_seq)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(creator: &str, text: String) -> LogLine {
        LogLine {
            unix_ms: 1,
            creator: creator.into(),
            script: "s".into(),
            object: "o".into(),
            text,
            ..LogLine::default()
        }
    }

    #[test]
    fn a_cursor_from_a_process_with_a_fast_clock_hides_no_line() {
        let (ring, cursor) = (LogRing::starting_at(1), 3_600_000_000);
        ring.push(line("wren", "hello".into()));
        let (lines, end) = ring.select(1, &Filter::default(), Some(cursor));
        assert_eq!((lines.len(), ring.has_dropped(None, cursor), ring.has_dropped(None, end)), (1, true, false));
        // Nor does it once this process's clock has passed it.
        ring.push(LogLine { unix_ms: cursor, ..line("wren", "again".into()) });
        assert_eq!(
            (ring.select(1, &Filter::default(), Some(cursor)).0.len(), ring.has_dropped(None, cursor)),
            (2, true)
        );
    }

    #[test]
    fn floods_stay_within_the_limit_and_spare_a_quiet_creator() {
        let ring = LogRing::starting_at(0);
        ring.push(line("quiet", "hello".into()));
        for count in 0..40_000 {
            ring.push(line(&format!("loud{}", count % 40), "x".repeat(1_000)));
        }
        let all = ring.select(1, &Filter::default(), None).0;
        assert!(all.iter().map(|entry| weight(&entry.line)).sum::<usize>() <= BYTES);
        let quiet = ring.select(1, &Filter { creator: Some("quiet".into()), ..Filter::default() }, None).0;
        assert_eq!(quiet.iter().map(|entry| &*entry.line.text).collect::<Vec<_>>(), ["hello"]);
        assert_eq!(ring.select(1, &Filter::default(), Some(all[all.len() - 3].seq)).0.len(), 2);
    }
}
