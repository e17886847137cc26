//! An object's handlers act as if they ran one at a time. `lanternfall-serial` judges each market, as it does in the simulator.

use super::{Fate, Findings, History, Request};
use crate::load::shops::Round;
use crate::record::Call;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Name};
use lanternfall_serial::{Market, Remains, Route, Sent, Try};
use std::collections::BTreeSet;

pub fn one_at_a_time(history: &History, findings: &mut Findings) {
    for (seed, number, run) in BTreeSet::from_iter(history.market_objects().filter_map(Round::named_by)) {
        let round = Round::draw(seed, number, run);
        let requests = || round.market.ids().flat_map(|id| history.to(id));
        let visits: Vec<_> = requests().filter_map(|request| sent(&round, request)).collect();
        // A backup that was taken while a market was being made may hold any part of it.
        let first = visits.iter().flat_map(|visit| &visit.tries).map(|it| it.began).min().unwrap_or(0);
        let is_made =
            |it: &&Request| matches!((it.op, it.fate), (Op::Create(_), Fate::Answered(_))) && it.done <= first;
        if requests().filter(is_made).count() < round.market.ids().count() {
            continue;
        }
        match remains(history, &round.market).and_then(|it| lanternfall_serial::check(&round.market, &visits, &it)) {
            Ok(stretches) => findings.claims += stretches as u64,
            Err(fault) => claim!(findings, false, "at {} and its neighbour, {fault}", round.market.shops[0].id),
        }
    }
}

fn sent(round: &Round, request: &Request) -> Option<Sent> {
    let tag: usize = match request.op {
        // Transfers to one object are all alike.
        Op::Transfer(_) => round.visits.iter().position(|it| round.market.entrance(it) == request.object)?,
        // So are one buyer's withdrawals.
        Op::Withdraw { avatar } => round
            .visits
            .iter()
            .position(|it| it.route == Route::Withdrawal && round.market.shops[it.shop].buyers[it.buyer] == *avatar)?,
        Op::Write(write) => round.market.tag_of(write)?,
        _ => request.args()["run"].as_str()?.parse().ok()?,
    };
    let tried = |call: &&Call| {
        let answer = match &call.outcome {
            Some(Ok(Reply::Result { result, .. })) => Ok(result.to_json().as_str().unwrap_or_default().into()),
            Some(Ok(_)) => Ok(String::new()),
            Some(Err(error)) => Err(error.clone()),
            _ => Err(Code::Timeout.because("no answer was recorded")),
        };
        Try { began: call.sent, ended: call.done, answer }
    };
    let tries = request.calls.iter().map(tried).collect();
    Some(Sent { tag, visit: *round.visits.get(tag)?, tries, place_in_line: None, has_slept_first: false })
}

/// The last reading of each object and of each shop's stores.
fn remains(history: &History, market: &Market) -> Result<Remains, String> {
    let mut remains = Remains::default();
    let last = |id: &Name, is_wanted: fn(&Op) -> bool| {
        let at_rest = history.to(id).rev().take_while(|request| request.sent >= history.rest);
        let mut fates = at_rest.filter(|request| is_wanted(request.op)).map(|request| request.fate);
        let fate = fates.find(|fate| matches!(fate, Fate::Answered(_) | Fate::Refused(Code::NotFound)));
        fate.ok_or_else(|| format!("{id} could not be read at rest"))
    };
    for id in market.ids() {
        if let Fate::Answered(Reply::Object(view)) = last(id, |op| matches!(op, Op::Get { .. }))? {
            remains.objects.insert(id.clone(), (**view).clone());
        }
    }
    for shop in &market.shops {
        if let Fate::Answered(Reply::Result { result, .. }) = last(&shop.id, |op| matches!(op, Op::Event { .. }))? {
            remains.stores.insert(shop.id.clone(), result.clone());
        }
    }
    Ok(remains)
}
