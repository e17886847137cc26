//! Claims are taken in the order of their object's line, and for no more code than lies ahead.
//!
//! A breach of either costs only time, so no answer shows it. This goes by what each owner's witness saw.

use crate::check::Verdict;
use crate::cluster::true_time_of;
use crate::history::History;
use lanternfall_model::{MS, Map, handler_of};
use lanternfall_script::{Ahead, Call};
use lanternfall_serial::Touch;
use lanternfall_world::{Mode, Move, Uses, WitnessedMove};

pub fn check(history: &History) -> Verdict {
    let mut lines = Map::<_, Vec<(&WitnessedMove, &Uses)>>::default();
    for made in &history.cluster.witnessed_moves {
        let line = lines.entry((made.reign, &made.object, made.life)).or_default();
        let place = line.iter().position(|(waiter, _)| waiter.handler == made.handler);
        match (&made.what, place) {
            (Move::Undone, _) => {}
            (Move::Waits(uses), Some(place)) => line[place].1 = uses,
            (Move::Waits(uses), None) => line.push((made, uses)),
            (Move::Leaves, _) => line.retain(|(waiter, _)| waiter.handler != made.handler),
            (Move::Claims { uses, had_claim, is_called_back, ahead, calls }, _) => {
                let passed = line[..place.unwrap_or(line.len())].iter().find(|(_, wanted)| clash(wanted, uses));
                if let Some((waiter, _)) = passed.filter(|_| !had_claim && !is_called_back) {
                    return Err(format!("{} took its first claim before {}, which waited", name(made), name(waiter)));
                }
                ahead.iter().try_for_each(|ahead| check_ahead(history, made, ahead, calls))?;
            }
        }
    }
    Ok(())
}

fn name(made: &WitnessedMove) -> String {
    let (args, at) = (made.args.to_json(), true_time_of(made.unix_ms) / MS);
    let run = args["run"].as_str().map_or_else(|| format!("handler {}", made.handler), |run| format!("run {run}"));
    format!("{run} of {} at {at} ms", made.object)
}

/// One of the two must change the part, and one must use all of it.
fn clash(one: &Uses, other: &Uses) -> bool {
    let changes = |mode: &Mode| matches!(mode, Mode::Changes | Mode::ChangesSome);
    let is_whole = |mode: &Mode| matches!(mode, Mode::Changes | Mode::Reads);
    let mut pairs = one.0.iter().flat_map(|a| other.0.iter().filter(|b| a.0 == b.0).map(|b| [a.1, b.1]));
    pairs.any(|modes| modes.iter().any(changes) && modes.iter().any(is_whole))
}

/// Only a shop's handlers have exact code.
fn check_ahead(history: &History, made: &WitnessedMove, ahead: &Ahead, calls: &[Call]) -> Verdict {
    let market = &history.plan.market;
    if !market.has(&made.object) {
        return Ok(());
    }
    let note = calls.iter().rev().find_map(|call| match call {
        Call::Send { args, .. } => args.to_json().as_str().map(str::to_owned),
        _ => None,
    });
    let handler = handler_of(&made.event).strip_prefix('h').and_then(|number| number.parse().ok());
    let left = handler.map_or(Vec::new(), |handler| market.touches_left(handler, note.as_deref()));
    let excess = Vec::from_iter(touches(ahead).filter(|touch| !left.contains(touch)));
    let fault = format!("{} ({}, after {note:?})", name(made), made.event);
    require!(excess.is_empty() || left.contains(&Touch::Anything), "{fault} has no line left for {excess:?}");
    require!(!ahead.is_empty() || left.contains(&Touch::Trades), "{fault} claims with nothing ahead");
    Ok(())
}

fn touches(ahead: &Ahead) -> impl Iterator<Item = Touch<'_>> {
    let flags = [
        (ahead.reads_computed_field, Touch::ReadsField(None)),
        (ahead.changes_computed_field, Touch::ChangesField(None)),
        (ahead.reads_any_field, Touch::ReadsState),
        (ahead.changes_any_field, Touch::Anything),
        (ahead.reads_store, Touch::ReadsKey),
        (ahead.lists_store, Touch::ListsStore),
        (ahead.changes_store, Touch::ChangesKey),
        (ahead.counts_items, Touch::CountsItems),
        (ahead.trades, Touch::Trades),
        (ahead.destroys, Touch::Destroys),
    ];
    let read = ahead.read.iter().map(|field| Touch::ReadsField(Some(field)));
    let changed = ahead.changed.iter().map(|field| Touch::ChangesField(Some(field)));
    read.chain(changed).chain(flags.into_iter().filter_map(|(may, touch)| may.then_some(touch)))
}
