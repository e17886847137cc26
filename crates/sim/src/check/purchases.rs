//! The stalls' books account for every penny and every fruit: at the end, in each backup, and after a restore.
//!
//! A purchase that was answered is booked once, within its offer, and one that was refused is not booked. One client's
//! purchases for one buyer are booked in order. Each count has all its answered events, and no two answers show one value.
//! The parts of a large state that no request changes stay as they were. A purchase's bag and its send go with its fruit.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::workload::bazaar::{Asked, BAGS, Bazaar, Errand, OFFERED_PENCE, Stall};
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Code, Items, Micros, Name};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// The state and the items of each of the bazaar's objects.
struct Census(BTreeMap<Name, (Json, Items)>);

struct Request<'a> {
    asked: Asked,
    outcome: &'a Outcome,
    /// How often the census may show it.
    times: RangeInclusive<u64>,
}

/// A census must show the answers that `cluster` had given `by` then.
fn requests<'a>(bazaar: &Bazaar, cluster: &'a Cluster, by: Micros) -> Result<Vec<Request<'a>>, String> {
    let mut requests = Vec::new();
    for (number, &(id, asked)) in bazaar.asked.borrow().iter().enumerate() {
        let outcome = cluster.outcome(id).ok_or("a request has no answer")?;
        let times = match outcome {
            Ok(_) => u64::from(cluster.requests[id].answered_at < by)..=1,
            Err(error) if error.had_effect || matches!(error.code, Code::Timeout | Code::Expired | Code::Partial) => {
                0..=1
            }
            Err(_) => 0..=0,
        };
        if let Err(error) = outcome {
            let is_sound = match error.code {
                Code::Timeout | Code::Expired | Code::Refused | Code::Overloaded | Code::Partial => true,
                Code::Insufficient | Code::Denied => asked.errand == Errand::Buy,
                _ => error.message.contains("no bag"),
            };
            require!(is_sound, "request {number} got {error}");
        }
        requests.push(Request { asked, outcome, times });
    }
    Ok(requests)
}

fn check_count<'a>(what: &str, count: &Json, requests: impl Iterator<Item = &'a Request<'a>>) -> Verdict {
    let (mut least, mut most, mut shown) = (0, 0, BTreeSet::new());
    let count = count.as_u64().ok_or(format!("{what} is {count}"))?;
    for Request { outcome, times, .. } in requests {
        (least, most) = (least + times.start(), most + times.end());
        if let Ok(Reply::Result { result, .. }) = outcome
            && let Some(value) = result.to_json().as_u64()
        {
            require!(shown.insert(value), "two answers have shown {what} as {value}");
            require!(value * times.start() <= count, "{what} is {count}, and an answer has shown {value}");
        }
    }
    require!((least..=most).contains(&count), "{what} is {count}, after {least} to {most} events");
    Ok(())
}

impl Census {
    fn at_rest(bazaar: &Bazaar, cluster: &mut Cluster) -> Result<Census, String> {
        let row = |id: &Name| cluster.get(id).map(|view| (id.clone(), (view.state.to_json(), view.items)));
        bazaar.ids().map(row).collect::<Result<_, _>>().map(Census).map_err(|error| error.to_string())
    }

    fn of_backup(backup: &Taken) -> Census {
        let rows = backup.rows().filter(|row| row.id.ends_with(crate::workload::bazaar::ID_END));
        Census(rows.map(|row| (row.id.clone(), (row.object.state.to_json(), row.object.items.clone()))).collect())
    }

    fn check(&self, bazaar: &Bazaar, cluster: &Cluster, by: Micros) -> Verdict {
        bazaar.ids().try_for_each(|id| self.0.get(id).map(drop).ok_or(format!("{id} is missing")))?;
        let requests = requests(bazaar, cluster, by)?;
        let mut spent = vec![0; bazaar.buyers.len()];
        for (at, stall) in bazaar.stalls.iter().enumerate() {
            let checked = self.check_book(bazaar, at, &requests, &mut spent);
            checked
                .and_then(|()| self.check_counts(stall, at, &requests))
                .map_err(|it| format!("at {}, {it}", stall.id))?;
        }
        for (buyer, spent) in bazaar.buyers.iter().zip(spent) {
            let left = self.0[&buyer.id].1.count(b"pence");
            require!(left + spent == buyer.pence, "{} has spent {spent} of {}, and has {left}", buyer.id, buyer.pence);
        }
        self.check_extras(bazaar, by == Micros::MAX)?;
        self.check_warden(bazaar, &requests)
    }

    /// A send may still be on its way, unless the world `is_at_rest`.
    fn check_extras(&self, bazaar: &Bazaar, is_at_rest: bool) -> Verdict {
        let field = |id: &Name, name: &str| self.0[id].0[name].as_u64().unwrap_or(0);
        let (mut given, mut sent) = (0, 0);
        for Stall { id, .. } in &bazaar.stalls {
            let (bags, left) = (field(id, "bags"), self.0[id].1.count(b"bag"));
            require!(bags + left == BAGS, "{id} has given {bags} bags, and has {left}");
            given += bags;
            sent += field(id, "notes");
        }
        let got: u64 = bazaar.buyers.iter().map(|buyer| self.0[&buyer.id].1.count(b"bag")).sum();
        require!(got == given, "the buyers have {got} of {given} bags");
        let heard = field(&bazaar.warden, "notes");
        require!(heard == sent || (heard < sent && !is_at_rest), "the warden has {heard} of {sent} notes");
        Ok(())
    }

    /// Adds what each buyer has paid to `spent`.
    fn check_book(&self, bazaar: &Bazaar, at: usize, requests: &[Request], spent: &mut [u64]) -> Verdict {
        let Stall { id, fruit, stock, .. } = &bazaar.stalls[at];
        let (state, items) = &self.0[id];
        let (mut booked, mut bought) = (vec![0; requests.len()], vec![0; bazaar.buyers.len()]);
        let (mut takings, mut last) = (0, BTreeMap::new());
        for line in state["book"].as_str().unwrap_or_default().split_whitespace() {
            let numbers = line.split_once(':').and_then(|(it, price)| it.parse().ok().zip(price.parse().ok()));
            let (number, price): (usize, u64) = numbers.ok_or(format!("the book has the line {line}"))?;
            let Asked { client, buyer, .. } = requests[number].asked;
            require!(price <= OFFERED_PENCE, "purchase {number} cost more than it offered");
            if requests[number].outcome.is_ok() {
                require!(last.insert((client, buyer), number) < Some(number), "purchase {number} was overtaken");
            }
            booked[number] += 1;
            bought[buyer] += 1;
            spent[buyer] += price;
            takings += price;
        }
        for (number, (Request { asked, outcome, times }, booked)) in requests.iter().zip(booked).enumerate() {
            let is_here = asked.errand == Errand::Buy && asked.stall == at;
            let is_right = if is_here { times.contains(&booked) } else { booked == 0 };
            require!(is_right, "request {number} is booked {booked} times after {outcome:?}");
            if let (true, Ok(Reply::Result { result, .. })) = (is_here, outcome) {
                require!(result.to_json() == **fruit, "purchase {number} ran the script of {result:?}");
            }
        }
        let [pence, left] = ["pence", fruit].map(|item| items.count(item.as_bytes()));
        let sold: u64 = bought.iter().sum();
        require!((pence, left + sold) == (takings, *stock), "{sold} sales for {takings} leave {pence} and {left}");
        for (buyer, bought) in bazaar.buyers.iter().zip(bought) {
            let has = self.0[&buyer.id].1.count(fruit.as_bytes());
            require!(has == bought, "{} has bought {bought}, and has {has}", buyer.id);
        }
        Ok(())
    }

    fn check_counts(&self, stall: &Stall, at: usize, requests: &[Request]) -> Verdict {
        let state = &self.0[&stall.id].0;
        let restacks = &state["shelves"][0]["restack"];
        let counts = ["visit", "ring", "audit"].map(|name| (name, &state[name]));
        for (name, count) in counts.into_iter().chain([("restack", restacks)]) {
            let is_counted = |it: &&Request| it.asked.stall == at && it.asked.errand == Errand::Event(name);
            check_count(name, count, requests.iter().filter(is_counted))?;
        }
        require!(state["shelves"] == stall.shelves(restacks.as_u64().unwrap_or(0)), "the shelves have changed");
        Ok(())
    }

    fn check_warden(&self, bazaar: &Bazaar, requests: &[Request]) -> Verdict {
        let state = &self.0[&bazaar.warden].0;
        let named = |name| requests.iter().filter(move |it| it.asked.errand == Errand::Event(name));
        check_count("the warden's count of rings", &state["rung"], named("ring"))?;
        // An audit's answer shows its stall's count, and it visits twice.
        const DONE: &Outcome = &Ok(Reply::Version(0));
        let audits = named("audit").flat_map(|it| [it, it]);
        let audits =
            Vec::from_iter(audits.map(|it| Request { asked: it.asked, outcome: DONE, times: it.times.clone() }));
        check_count("the warden's count of visits", &state["visit"], named("relay").chain(&audits))
    }
}

pub fn check(bazaar: &Bazaar, cluster: &mut Cluster, backups: &[Taken]) -> Verdict {
    Census::at_rest(bazaar, cluster)?.check(bazaar, cluster, Micros::MAX)?;
    let check = |backup: &Taken| Census::of_backup(backup).check(bazaar, cluster, backup.began);
    backups.iter().try_for_each(check).map_err(|fault| format!("in a backup, {fault}"))
}

pub fn check_restored(bazaar: &Bazaar, [old, new]: [&mut Cluster; 2], backup: &Taken) -> Verdict {
    Census::at_rest(bazaar, new)?.check(bazaar, old, backup.began)
}
