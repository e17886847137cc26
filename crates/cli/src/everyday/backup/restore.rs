//! Restoring a backup. The file is read whole before the cluster is touched, and no script runs until the world is whole.

use super::file::{self, Line, Summary};
use super::{call, count, progress};
use crate::everyday::Common;
use anyhow::Context;
use indicatif::ProgressBar;
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::{Backup, Plans, Script, Send, Source, address_of, rounds_of, shard_addresses};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, Map, Name, OPERATOR, Principal, Role, Set, limits, script_object_id};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const IN_FLIGHT: usize = 4_000;
/// A restore cannot be resumed, so it waits out a failover whatever the deadline that was asked for.
const TIMEOUT_MS: u32 = limits::TIMEOUT_MS;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "Keep game servers away from the cluster until this has finished.")]
pub struct Args {
    /// A file from `lanternfall backup`
    file: PathBuf,
}

fn deploy(script: &Script, source: &str) -> Call {
    let mut call = Call::new(script_object_id(&script.creator, &script.name), Op::Deploy { source: source.into() });
    let creator = (script.creator != OPERATOR).then(|| Principal { role: Role::Creator, name: script.creator.clone() });
    call.extra.get_or_insert_default().acting_for = creator;
    call
}

/// What a first reading keeps of the file. Objects, keys and handlers may be many, so they are read again.
#[derive(Default)]
struct Outline {
    revocations: Vec<u64>,
    scripts: Vec<Script>,
    sources: Map<u128, Source>,
    sends: Vec<Send>,
    timers: usize,
    /// The objects that have anything to run.
    dormant: Set<Name>,
    summary: Summary,
}

impl Outline {
    fn read(path: &Path) -> anyhow::Result<Outline> {
        let mut outline = Outline::default();
        for line in file::read(path)? {
            match line? {
                Line::LanternfallBackup { revoked_tokens, .. } => outline.revocations = revoked_tokens,
                Line::Script(script) => outline.scripts.push(script),
                Line::Object { id, plans: Some(plans), .. } => {
                    outline.timers += plans.timers.len();
                    outline.dormant.insert(id);
                }
                Line::Object { .. } | Line::Key(_) => {}
                Line::Send(send) => {
                    outline.dormant.insert(send.from.clone());
                    outline.sends.push(send);
                }
                Line::Source(source) => drop(outline.sources.insert(source.hash, source)),
                Line::Handler { object, code, .. } => {
                    anyhow::ensure!(outline.sources.contains_key(&code), "a handler of {object} has no source");
                    outline.dormant.insert(object);
                }
                Line::End { summary, .. } => outline.summary = summary,
            }
        }
        Ok(outline)
    }
}

/// The calls that `requests` makes of the file's lines.
fn calls_of(
    path: &Path,
    requests: impl Fn(Line) -> Vec<(Name, Backup)>,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Call>>> {
    Ok(file::read(path)?.flat_map(move |line| match line {
        Ok(line) => requests(line).into_iter().map(|(id, request)| Ok(call(&id, request, TIMEOUT_MS))).collect(),
        Err(error) => vec![Err(error)],
    }))
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let Outline { revocations, scripts, sources, sends, timers, dormant, summary } = Outline::read(&args.file)?;
    let client = common.client().await?;
    if let found @ 1.. = count(&client, common.timeout_ms as u32).await? {
        let message = format!("a restore needs an empty cluster, and this one has {found} objects and scripts");
        return Err(Code::Exists.because(message).into());
    }

    let previous = scripts.iter().filter_map(|script| Some(deploy(script, script.previous.as_ref()?)));
    let revoked = revocations.iter().map(|token| Call::new(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(*token)))));
    let (first, rounds): (Vec<Call>, _) = (revoked.chain(previous).collect(), rounds_of(sends));
    let others = first.len() + dormant.len() + timers + rounds.iter().map(Vec::len).sum::<usize>();
    let progress =
        progress(others as u64 + summary.scripts + summary.objects + summary.keys + summary.suspended_handlers);
    let map = client.map();
    let shards = shard_addresses(&map);
    let objects_and_keys = |line| match line {
        Line::Object { id, contents: object, .. } => {
            vec![(id.clone(), Backup::RestoreObject { object, is_dormant: dormant.contains(&id) })]
        }
        Line::Key(key) => vec![(address_of(key.slot, &shards, &map).clone(), Backup::RestoreKey(key))],
        _ => Vec::new(),
    };
    let handlers_and_timers = |line| match line {
        Line::Handler { object, code, frame } if let Some(code) = sources.get(&code) => {
            vec![(object, Backup::RestoreHandler { frame, code: code.clone() })]
        }
        Line::Object { id, plans: Some(plans), .. } => {
            plans.timers.into_iter().map(|timer| (id.clone(), Backup::RestoreTimer(timer))).collect()
        }
        _ => Vec::new(),
    };
    let starts = |line| match line {
        Line::Object { id, plans, .. } if dormant.contains(&id) => {
            let Plans { awaits_init, watches, .. } = plans.unwrap_or_default();
            vec![(id, Backup::Start { awaits_init, watches })]
        }
        _ => Vec::new(),
    };
    let stages = async {
        send_all(&client, first.into_iter().map(Ok), &progress).await?;
        send_all(&client, scripts.iter().map(|script| Ok(deploy(script, &script.source))), &progress).await?;
        send_all(&client, calls_of(&args.file, objects_and_keys)?, &progress).await?;
        send_all(&client, calls_of(&args.file, handlers_and_timers)?, &progress).await?;
        for round in rounds {
            send_all(&client, round.into_iter().map(|(id, sends)| Ok(call(&id, sends, TIMEOUT_MS))), &progress).await?;
        }
        send_all(&client, calls_of(&args.file, starts)?, &progress).await
    };
    stages.await.context("the restore stopped part of the way; run it again on a new, empty cluster")?;
    progress.finish_and_clear();
    common.answer(&summary, format!("restored {summary}"));
    Ok(())
}

/// Makes all the calls, in any order, and repeats for a while those that were not done for load.
async fn send_all(
    client: &Client,
    calls: impl Iterator<Item = anyhow::Result<Call>>,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let (mut calls, mut pipeline) = ((0..).zip(calls), client.pipeline());
    let (mut sent, mut outcomes) = (Map::default(), Vec::new());
    let mut last_progress = Instant::now();
    loop {
        for (tag, call) in calls.by_ref().take(IN_FLIGHT - sent.len()) {
            let call = call?.timeout_ms(TIMEOUT_MS);
            sent.insert(tag, call.clone());
            pipeline.submit(tag, call);
        }
        if sent.is_empty() {
            return Ok(());
        }
        pipeline.drain(&mut outcomes).await;
        let is_patient = last_progress.elapsed().as_millis() < TIMEOUT_MS.into();
        let (before, answered) = (sent.len(), outcomes.len());
        for (tag, outcome) in outcomes.drain(..) {
            match outcome {
                Ok(_) => drop(sent.remove(&tag)),
                Err(error) if is_patient && matches!(error.code, Code::Overloaded | Code::Refused) => {
                    pipeline.submit(tag, sent[&tag].clone());
                }
                Err(error) => return Err(error).with_context(|| sent[&tag].object.clone()),
            }
        }
        let done = before - sent.len();
        progress.inc(done as u64);
        if done > 0 {
            last_progress = Instant::now();
        }
        if done < answered {
            tokio::time::sleep(OVERLOAD_PAUSE).await;
        }
    }
}
