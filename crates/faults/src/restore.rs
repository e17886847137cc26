//! A disaster: the cluster is lost, and a backup taken under load and faults is all that is left.
//!
//! The run's record is cut back to what the backup must hold. Clients resend their keyed requests to the restored
//! cluster, and the same checkers then judge it as the end of that shorter run.

use crate::cast::{OBSERVER, REGISTER};
use crate::check::{Fate, History, Report, Request, check};
use crate::driver::{Ask, Driver};
use crate::load::{Lane, Mix};
use crate::local::{Layout, Local};
use crate::record::{Backup, Call, Entry, Fault};
use crate::run::{conclude, settle};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use lanternfall_model::Set;
use lanternfall_model::protocol::Op;
use rustix::process::Signal;
use std::path::Path;
use std::time::Duration;
use tokio::process::Command;

/// One in so many of the keyed requests that were answered before the backup is sent again too.
const OLD_KEYS: u64 = 20;

/// What was asked before the backup ended, and what was answered before it began.
fn record_until(entries: &[Entry], &Backup { began, done, .. }: &Backup) -> Vec<Entry> {
    let kept = entries.iter().filter_map(|entry| match entry {
        Entry::Call(call) if call.done < began => Some(entry.clone()),
        Entry::Call(call) if call.sent < done => Some(Entry::Call(Call { outcome: None, ..call.clone() })),
        Entry::View { at, .. } | Entry::Emit { at, .. } if *at < began => Some(entry.clone()),
        // The answers that are struck out above are no sign of a fault that was still felt.
        Entry::Fault(fault) => Some(Entry::Fault(Fault { healed: fault.healed.min(began), ..fault.clone() })),
        Entry::Format(_) | Entry::Missed { .. } => Some(entry.clone()),
        _ => None,
    });
    kept.collect()
}

fn restored(history: &History, backup: &Backup, file: &str) -> Entry {
    let named: Set<&str> = file.split('"').filter(|text| text.starts_with("sword#")).collect();
    let swords = history.requests.iter().filter_map(Request::sword_to_melt);
    Entry::Restored {
        unsaved_swords: swords.filter(|sword| !named.contains(sword.as_str())).collect(),
        versions: backup.objects.iter().flatten().map(|(id, version, _)| (id.clone(), *version)).collect(),
    }
}

fn resends(history: &History) -> Vec<Ask> {
    let keyed = history.requests.iter().filter(|request| request.first_call().keyed);
    // A restore raises versions with no write, which a conditional write would show and the registers' model lacks.
    let may_run = |kind| !matches!(kind, REGISTER | OBSERVER);
    let chosen = keyed.filter(|request| match request.fate {
        Fate::Answered(_) => request.token.is_multiple_of(OLD_KEYS),
        Fate::Unknown | Fate::Refused(_) => may_run(request.kind()),
    });
    let calls = chosen.map(|request| request.first_call().clone());
    calls
        .map(|Call { request, object, op, .. }| Ask {
            token: request,
            object,
            op,
            key: None,
            bound: None,
            timeout_ms: 2_000,
        })
        .collect()
}

/// Restores `file` into a new cluster laid out like `layout`, whose directory also gets the shorter record.
pub async fn rehearse(old: &Driver, backup: &Backup, file: &Path, layout: Layout) -> Result<Report> {
    let mut cluster = Local::start(layout, false, 0).await?;
    let Layout { program, dir, .. } = cluster.layout.clone();
    let mut restore = Command::new(program);
    restore.arg("restore").arg(file).arg("--cluster").arg(dir.join("cluster.json")).arg("--timeout-ms=60000");
    let output = restore.output().await?;
    if !output.status.success() {
        let why = format!("{}: {}", file.display(), String::from_utf8_lossy(&output.stderr).trim());
        return Ok(check(&[Entry::Unrestorable { why }]));
    }

    let mut entries = record_until(&old.record.entries(), backup);
    entries.push(restored(&History::of(&entries), backup, &tokio::fs::read_to_string(file).await?));
    let asks = resends(&History::of(&entries));
    let driver = old.move_to(&cluster.file, entries).await?;
    let mut lane = Lane::first(&driver, backup.began, Duration::ZERO);
    let (creations, others): (Vec<_>, _) = asks.into_iter().partition(|ask| matches!(ask.op, Op::Create(_)));
    for asks in [creations, others] {
        let resend = |ask| {
            let (driver, mut rng) = (&driver, lane.rng.fork());
            async move { driver.insist(ask, driver.route(rng.usize(..)), &mut rng).await }
        };
        stream::iter(asks).map(resend).buffer_unordered(64).count().await;
    }
    *driver.objects.lock().unwrap() = History::of(&driver.record.entries()).made().map(Into::into).collect();
    settle(&mut lane, Mix::Everything).await;
    cluster.stop(&driver.http.nodes(), Signal::KILL).await?;
    Ok(conclude(&driver, &dir.join("record.jsonl"))?.report)
}
