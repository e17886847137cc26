//! Copies the shards' history. Each range of slots has one question under way, so a shard that is away holds up no other.

use super::ask_as;
use super::folder::Folder;
use super::history::{Appender, Gap, Record};
use crate::everyday::backup::{PATIENCE, call, on_a_thread, unexpected};
use crate::everyday::uplink::Uplink;
use crate::terminal::warn;
use anyhow::{Context, Result};
use futures_util::future::LocalBoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use lanternfall_model::archive::{Answer, Ask, Cursor, Mark, Part, Rows, Slots, overlap};
use lanternfall_model::backup::{Backup, may_pass, shard_addresses};
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{Code, Error, Name};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How often a shard that had no more rows is asked again.
const ROUND: Duration = Duration::from_secs(1);
/// How long answers are gathered for one write, while others are still due.
const GATHERING: Duration = Duration::from_millis(100);
const TIMEOUT_MS: u32 = 10_000;
/// Each may bring a page of 256 KiB, which is kept until it is saved.
const QUESTIONS_MAX: usize = 256;

/// Some slots of one shard.
#[derive(Clone)]
struct Range {
    address: Name,
    slots: Slots,
}

struct Copier<'a> {
    uplink: &'a Uplink<'a>,
    part: Part,
    appender: Appender,
    /// The part's ranges, and the version of the map that they are from.
    ranges: (Option<u64>, Vec<Range>),
}

/// One spell of copying.
struct Run {
    wanted: VecDeque<Range>,
    /// Those that have been asked for, and are not yet saved.
    open: Vec<Slots>,
    answers: FuturesUnordered<LocalBoxFuture<'static, (Range, Mark, Outcome)>>,
    /// Has a revision of 1 where a shard has given all that it had.
    caught_up: Cursor,
    last_error: Option<Error>,
}

/// Ends once every row is saved that the shards had as it began.
pub async fn catch_up(uplink: &Uplink<'_>, folder: &Folder, part: Part) -> Result<()> {
    async { Copier::open(uplink, folder, part)?.copy(true).await }.await.context("the history could not be copied")
}

/// Ends only with a failure. After one, only the files can say how much was saved.
pub async fn follow(uplink: &Uplink<'_>, folder: &Folder, part: Part) -> Result<()> {
    Copier::open(uplink, folder, part)?.copy(false).await
}

impl<'a> Copier<'a> {
    fn open(uplink: &'a Uplink<'a>, folder: &Folder, part: Part) -> Result<Copier<'a>> {
        Ok(Copier { uplink, part, appender: Appender::open(folder, part)?, ranges: (None, Vec::new()) })
    }

    async fn copy(&mut self, is_once: bool) -> Result<()> {
        let (wanted, open, answers, caught_up, last_error) = Default::default();
        let mut run = Run { wanted, open, answers, caught_up, last_error };
        let (mut next_round, mut last_whole) = (Instant::now(), Instant::now());
        loop {
            if Instant::now() >= next_round && run.wanted.len() <= run.open.len() {
                run.wanted.extend(self.ranges().iter().cloned());
                next_round = Instant::now() + ROUND;
            }
            self.ask(&mut run);
            if run.answers.is_empty() {
                tokio::time::sleep_until(next_round).await;
            }
            let (mut answers, end) = (Vec::new(), Instant::now() + GATHERING);
            while let Ok(Some(answer)) = timeout_at(end, run.answers.next()).await {
                answers.push(answer);
            }
            self.save(answers, &mut run).await?;
            if run.caught_up.least_within(self.part.slots()) > 0 {
                if is_once {
                    return Ok(());
                }
                (run.caught_up, run.last_error, last_whole) = (Cursor::default(), None, Instant::now());
            }
            if let Some(error) = run.last_error.take_if(|_| last_whole.elapsed() > PATIENCE) {
                // The questions that are under way go on, so that the other shards lose nothing by it.
                anyhow::ensure!(!is_once, error);
                warn(format_args!("warning: some history has not been copied for a minute: {error}"));
                last_whole = Instant::now();
            }
        }
    }

    fn ranges(&mut self) -> &[Range] {
        let map = self.uplink.client().map();
        if self.ranges.0 != Some(map.version) {
            let own = |(address, slots)| Some(Range { address, slots: overlap(slots, self.part.slots())? });
            let ranges = shard_addresses(&map).into_iter().zip(map.slot_ranges()).filter_map(own).collect();
            self.ranges = (Some(map.version), ranges);
        }
        &self.ranges.1
    }

    fn ask(&self, run: &mut Run) {
        let client = self.uplink.client();
        let (reader, format) = (self.appender.reader, client.map().format);
        while let Some(Range { address, slots }) = run.wanted.pop_front_if(|_| run.open.len() < QUESTIONS_MAX) {
            for (slots, mark) in self.appender.cursor().within(slots) {
                if run.open.iter().all(|open| overlap(*open, slots).is_none()) {
                    let request = Backup::Archive(ask_as(reader, format, Ask::Rows { slots, after: mark.revision }));
                    let answer = client.request(call(&address, request, TIMEOUT_MS));
                    let range = Range { address: address.clone(), slots };
                    run.answers.push(Box::pin(async move { (range, mark, answer.await) }));
                    run.open.push(slots);
                }
            }
        }
    }

    async fn save(&mut self, answers: Vec<(Range, Mark, Outcome)>, run: &mut Run) -> Result<()> {
        let (mut records, mut read) = (Vec::new(), self.appender.cursor().clone());
        for (range, after, outcome) in answers {
            run.open.retain(|open| *open != range.slots);
            let Rows { slots, lost_until_ms, rows, through, is_last } = match outcome.map(Answer::of) {
                Ok(Some(Answer::Rows(rows))) => rows,
                Ok(_) => return Err(unexpected().into()),
                Err(error) if may_pass(&error) => {
                    run.last_error = Some(error);
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            if slots != Some(range.slots) {
                run.last_error = Some(Code::Conflict.because("a shard has split, and the new map has not come"));
            }
            let Some(slots) = slots else { continue };
            if let Some(to_ms) = lost_until_ms {
                let gap = Gap { slots, from_ms: after.unix_ms.min(to_ms), to_ms };
                warn(format_args!("warning: {gap}"));
                records.push(Record::Gap(gap));
            }
            records.extend(rows.into_iter().map(Record::Row));
            read.advance(slots, through);
            match is_last {
                true => run.caught_up.advance(slots, Mark { revision: 1, unix_ms: 0 }),
                false => run.wanted.push_back(Range { slots, ..range }),
            }
        }
        if read != *self.appender.cursor() {
            let mut appender = self.appender.clone();
            self.appender = on_a_thread(move || appender.append(records, read).map(|()| appender)).await?;
        }
        Ok(())
    }
}
