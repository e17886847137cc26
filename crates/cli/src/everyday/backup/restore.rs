//! Restoring a backup. The file is read whole before the cluster is touched, and no script runs until the world is whole.

use super::file::{self, Line, Summary};
use super::{call, count, progress, tokens};
use crate::everyday::Common;
use anyhow::Context;
use indicatif::ProgressBar;
use lanternfall_client::{Call, Client, Pipeline};
use lanternfall_model::backup::{Backup, Mail, Plans, Script, Source, Transfer};
use lanternfall_model::backup::{address_of, history_rounds, pieces_of, shard_addresses};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Map, Name, Set, limits, script_object_id};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// In requests, of which a piece counts as many.
const IN_FLIGHT: usize = 4_000;
const PIECE_WEIGHT: usize = 50;
/// For the pieces before a request's last. If one fails, so does the last.
const UNHEEDED: u64 = u64::MAX;
/// A restore cannot be resumed, so it waits out a failover whatever the deadline that was asked for.
const TIMEOUT_MS: u32 = limits::TIMEOUT_MS;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);
const STOPPED: &str = "the restore stopped part of the way; run it again on a new, empty cluster";

#[derive(clap::Args)]
#[command(after_help = "Keep game servers away from the cluster until this has finished.
Old tokens are retired. If yours is one, a new one is written to the cluster's file.")]
pub struct Args {
    /// A file from `lanternfall backup`
    file: PathBuf,
    /// Let the old tokens work, if the cluster has the old credentials. Any that was revoked after the backup works again
    #[arg(long)]
    keep_tokens: bool,
}

fn deploy(script: &Script, source: &str) -> Call {
    Call::new(script_object_id(&script.creator, &script.name), Op::RestoreScript { source: source.into() })
}

/// A script's versions go in the order of their deploys. Its previous and current ones then come to the front.
fn deploy_rounds(scripts: &[Script]) -> Vec<Vec<Call>> {
    let mut rounds = Vec::new();
    for script in scripts {
        let last = Vec::from_iter(script.previous.iter().chain([&script.source]));
        let mut sources = Vec::from_iter(&script.versions);
        if !sources.ends_with(&last) {
            sources.extend(last);
        }
        rounds.resize_with(rounds.len().max(sources.len()), Vec::new);
        rounds.iter_mut().zip(sources).for_each(|(round, source)| round.push(deploy(script, source)));
    }
    rounds
}

/// What a first reading keeps of the file. Objects, keys and handlers may be many, so they are read again.
#[derive(Default)]
struct Outline {
    tokens: tokens::Saved,
    scripts: Vec<Script>,
    sources: Map<u128, Source>,
    mail: Mail,
    transfers: Vec<Transfer>,
    /// Timers, deliveries and parts of stores.
    belonging_count: usize,
    /// The objects that have anything to run, or a store.
    dormant: Set<Name>,
    summary: Summary,
}

impl Outline {
    fn read(path: &Path) -> anyhow::Result<Outline> {
        let mut outline = Outline::default();
        for line in file::read(path)? {
            match line? {
                Line::LanternfallBackup { revoked_tokens: revoked, tokens: records, taken_with, .. } => {
                    outline.tokens = tokens::Saved { records, revoked, taken_with }
                }
                Line::Script(script) => outline.scripts.push(script),
                Line::Object { id, plans: Some(plans), .. } => {
                    outline.belonging_count += plans.timers.len();
                    outline.dormant.insert(id);
                }
                Line::Object { .. } | Line::Key(_) | Line::Answer(_) | Line::Send { .. } => {}
                Line::Store { object, .. } | Line::Delivery { object, .. } => {
                    outline.belonging_count += 1;
                    outline.dormant.insert(object);
                }
                Line::Letter(letter) => {
                    outline.dormant.insert(letter.from.clone());
                    outline.mail.add(letter);
                }
                Line::Transfer(transfer) => outline.transfers.push(transfer),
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
    let Outline { tokens, scripts, sources, mail, transfers, belonging_count, dormant, summary } =
        Outline::read(&args.file)?;
    let client = common.client().await?;
    if let found @ 1.. = count(&client, common.timeout_ms as u32).await? {
        let message = format!("a restore needs an empty cluster, and this one has {found} objects and scripts");
        return Err(Code::Exists.because(message).into());
    }
    let tokens::Settlement { client, calls: tokens, advice } =
        tokens::settle(tokens, args.keep_tokens, client, common).await.context(STOPPED)?;

    let (deploys, map) = (deploy_rounds(&scripts), client.map());
    let rounds: Vec<_> = history_rounds(transfers, &map).into_iter().chain(mail.rounds()).collect();
    let others = tokens.len()
        + deploys.iter().map(Vec::len).sum::<usize>()
        + dormant.len()
        + belonging_count
        + rounds.iter().map(Vec::len).sum::<usize>();
    let progress = progress(others as u64 + summary.objects + summary.keys + summary.suspended_handlers);
    let shards = shard_addresses(&map);
    let objects_and_keys = |line| match line {
        Line::Object { id, contents: object, .. } => {
            vec![(id.clone(), Backup::RestoreObject { object, is_dormant: dormant.contains(&id) })]
        }
        Line::Key(key) => vec![(address_of(key.slot, &shards, &map).clone(), Backup::RestoreKey(key))],
        Line::Answer(answer) => mail.restore_answer(answer).into_iter().collect(),
        _ => Vec::new(),
    };
    let belongings = |line| match line {
        Line::Handler { object, code, frame, caller } if let Some(code) = sources.get(&code) => {
            let caller = caller.and_then(|letter| mail.newly_keyed(letter));
            vec![(object, Backup::RestoreHandler { frame, code: code.clone(), caller })]
        }
        Line::Delivery { object, delivery } => vec![(object, Backup::RestoreDelivery(Box::new(delivery)))],
        Line::Store { object, part } => vec![(object, Backup::RestoreStore(part))],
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
        send_all(&client, tokens.into_iter().map(Ok), &progress).await?;
        for round in deploys {
            send_all(&client, round.into_iter().map(Ok), &progress).await?;
        }
        send_all(&client, calls_of(&args.file, objects_and_keys)?, &progress).await?;
        send_all(&client, calls_of(&args.file, belongings)?, &progress).await?;
        for round in rounds {
            send_all(&client, round.into_iter().map(|(id, batch)| Ok(call(&id, batch, TIMEOUT_MS))), &progress).await?;
        }
        send_all(&client, calls_of(&args.file, starts)?, &progress).await
    };
    stages.await.context(STOPPED)?;
    progress.finish_and_clear();
    if let count @ 1.. = summary.suspended_handlers_left_out {
        eprintln!("warning: the version that wrote this backup left out {count} large suspended handlers");
    }
    common.answer(&summary, format!("restored {summary}"));
    advice.inspect(|advice| eprintln!("{advice}"));
    Ok(())
}

/// A call, as one request or as its pieces.
struct Pieces(Vec<Call>);

impl Pieces {
    fn of(whole: Call) -> Pieces {
        Pieces(match whole.op {
            Op::Backup(request) => {
                pieces_of(*request).into_iter().map(|piece| call(&whole.object, piece, TIMEOUT_MS)).collect()
            }
            _ => vec![whole.timeout_ms(TIMEOUT_MS)],
        })
    }

    fn weight(&self) -> usize {
        1 + (self.0.len() - 1) * PIECE_WEIGHT
    }

    fn submit(&self, tag: u64, pipeline: &mut Pipeline) {
        for (left, piece) in (0..self.0.len()).rev().zip(&self.0) {
            pipeline.submit(if left == 0 { tag } else { UNHEEDED }, piece.clone());
        }
    }
}

/// Makes all the calls, in any order, and repeats for a while those that were not done for load.
async fn send_all(
    client: &Client,
    calls: impl Iterator<Item = anyhow::Result<Call>>,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let (mut calls, mut pipeline) = ((0..).zip(calls), client.pipeline());
    let (mut sent, mut weight, mut outcomes) = (Map::default(), 0, Vec::new());
    let mut last_progress = Instant::now();
    loop {
        while let Some((tag, call)) = (weight < IN_FLIGHT).then(|| calls.next()).flatten() {
            let pieces = Pieces::of(call?);
            pieces.submit(tag, &mut pipeline);
            weight += pieces.weight();
            sent.insert(tag, pieces);
        }
        if sent.is_empty() {
            return Ok(());
        }
        pipeline.drain(&mut outcomes).await;
        outcomes.retain(|(tag, _)| *tag != UNHEEDED);
        let is_patient = last_progress.elapsed().as_millis() < TIMEOUT_MS.into();
        let (before, answered) = (sent.len(), outcomes.len());
        for (tag, outcome) in outcomes.drain(..) {
            match outcome {
                Ok(_) => weight -= sent.remove(&tag).expect("it was sent").weight(),
                Err(error) if is_patient && matches!(error.code, Code::Overloaded | Code::Refused) => {
                    sent[&tag].submit(tag, &mut pipeline);
                }
                Err(error) => return Err(error).with_context(|| sent[&tag].0[0].object.clone()),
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
