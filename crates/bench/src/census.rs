//! Filling the world, and counting what it holds before and after a run.
//!
//! Objects left by an earlier run are kept as they are and counted as they are found. The driver never deletes or
//! overwrites an object.

use crate::bulk::bulk;
use crate::lanes::Lane;
use crate::meeting::Sums;
use crate::tally::StreamTally;
use crate::workload::Stream;
use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use lanternfall_client::Call;
use lanternfall_model::items::kind_of;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Items, Map, Name, Packed, Value};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// Moving the progress bar for every object would make the lanes contend.
const PROGRESS_STEP: u64 = 1_024;

#[derive(Clone, Default)]
pub struct Census {
    objects: u64,
    /// Objects that an earlier run made.
    pub reused: u64,
    /// By kind.
    items: Map<Vec<u8>, i128>,
    /// By the fields that streams are counted in.
    pub counts: BTreeMap<String, f64>,
    /// Changes if any object's items or counted fields do, in whatever order the objects are read.
    pub digest: u64,
    /// The verdicts of the workload's own audit.
    pub audit: StreamTally,
}

impl Census {
    fn new(streams: &[Stream]) -> Census {
        let counts =
            streams.iter().flat_map(|stream| stream.counted_in.keys()).map(|field| (field.clone(), 0.0)).collect();
        Census { counts, ..Census::default() }
    }

    fn count(&mut self, id: &str, state: &Packed, items: &Items, progress: &ProgressBar) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        self.digest = self.digest.wrapping_add(hasher.hash_one((id, items.0.bytes())));
        for (item, count) in items.iter() {
            *self.items.entry(kind_of(item).to_vec()).or_default() += i128::from(count);
        }
        for (field, sum) in &mut self.counts {
            if let Value::Number(count) = Value::read(state.field(field.as_bytes())) {
                *sum += count;
                self.digest = self.digest.wrapping_add(hasher.hash_one((id, field, count.to_bits())));
            }
        }
        self.objects += 1;
        if self.objects.is_multiple_of(PROGRESS_STEP) {
            progress.inc(PROGRESS_STEP);
        }
    }

    pub fn sum(lanes: Vec<Census>) -> Census {
        let mut sum = Census::default();
        for lane in lanes {
            lane.items.into_iter().for_each(|(item, count)| *sum.items.entry(item).or_default() += count);
            lane.counts.into_iter().for_each(|(field, count)| *sum.counts.entry(field).or_default() += count);
            sum.objects += lane.objects;
            sum.reused += lane.reused;
            sum.digest = sum.digest.wrapping_add(lane.digest);
            sum.audit.add(&lane.audit);
        }
        sum
    }

    /// By how much each item's total has risen, if it has changed. Totals can pass 2^53, so only differences become floats.
    pub fn items_gained_since(&self, before: &Census) -> Sums {
        let total = |census: &Census, item| census.items.get(item).copied().unwrap_or(0);
        let gain = |item| (total(self, item) - total(before, item)) as f64;
        let items = self.items.keys().chain(before.items.keys());
        items
            .map(|item| (String::from_utf8_lossy(item).into_owned(), gain(item)))
            .filter(|(_, gain)| *gain != 0.0)
            .collect()
    }
}

fn reads<'a>(ids: impl Iterator<Item = &'a Name>) -> impl Iterator<Item = Result<Call>> {
    ids.map(|id| Ok(Call::new(id.clone(), Op::Get { items: true })))
}

/// Makes this lane's share of the objects.
pub async fn fill(lane: &mut Lane, progress: &ProgressBar) -> Result<Census> {
    let Lane { place, workload, clients, ids } = lane;
    let client = &clients[0];
    let mut census = Census::new(&workload.outline.streams);
    let mut existing: Map<Name, Option<Name>> = Map::default();
    let creates = (place.lane as u64 + 1..=place.objects).step_by(place.lanes).map(|number| {
        let (id, create) = workload.object(number).with_context(|| format!("the workload's object {number}"))?;
        Ok(Call::new(id, Op::Create(Box::new(create))))
    });
    bulk(client, creates, |call, outcome| {
        let Op::Create(create) = call.op else { unreachable!("only creates were sent") };
        match outcome {
            Ok(_) => census.count(&call.object, &create.state, &create.items, progress),
            Err(error) if error.code == Code::Exists => drop(existing.insert(call.object.clone(), create.script)),
            Err(error) => bail!("cannot create {}: {error}", call.object),
        }
        ids.push(call.object);
        Ok(())
    })
    .await?;

    census.reused = existing.len() as u64;
    bulk(client, reads(existing.keys()), |call, outcome| {
        let id = call.object;
        let Reply::Object(found) = outcome.with_context(|| format!("cannot read {id}"))? else { unreachable!() };
        ensure!(found.script == existing[&id], "{id} already exists with another script: use a fresh cluster");
        census.count(&id, &found.state, &found.items, progress);
        Ok(())
    })
    .await?;
    Ok(census)
}

/// Reads this lane's objects back, fresh.
pub async fn recount(lane: &Lane, progress: &ProgressBar) -> Result<Census> {
    let mut census = Census::new(&lane.workload.outline.streams);
    bulk(&lane.clients[0], reads(lane.ids.iter()), |call, outcome| {
        match outcome {
            Ok(Reply::Object(found)) => {
                census.count(&found.id, &found.state, &found.items, progress);
                census.audit.judge(lane.workload.audit(&found)?);
            }
            // A script may destroy its object, but only an empty one, so any loss still shows in the totals.
            Err(error) if error.code == Code::NotFound => {}
            other => bail!("cannot read {} back: {other:?}", call.object),
        }
        Ok(())
    })
    .await?;
    Ok(census)
}
