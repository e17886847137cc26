//! A trade of several legs is all or nothing, and a standing offer covers one trade, within its terms and its time.
//!
//! Every inventory at the fair must follow from the deals in the windows' books: at the end, in each backup and after a
//! restore. And a trader's offer at a window must be linearizable. Some order of its placings, uses, withdrawals and
//! looks agrees with real time, in which each use finds its own offer standing and each answer is true.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::history::view_of;
use crate::workload::fair::{Act, Fair, pledge_in};
use lanternfall_model::protocol::{ObjectView, Op, Outcome, Reply};
use lanternfall_model::{Code, Items, MS, Map, Micros, Name, Set};

/// The numbers of the deals that have been made.
type Booked = Set<usize>;

fn is_in_doubt(outcome: &Outcome) -> bool {
    outcome.as_ref().is_err_and(|error| matches!(error.code, Code::Timeout | Code::Expired))
}

fn check_inventories(fair: &Fair, mut read: impl FnMut(&Name) -> Result<ObjectView, String>) -> Result<Booked, String> {
    let views = fair.ids().map(&mut read).collect::<Result<Vec<_>, _>>()?;
    let mut booked = Booked::default();
    for view in &views {
        for number in view.state.to_json()["book"].as_str().unwrap_or_default().split_terminator(' ') {
            require!(booked.insert(number.parse().expect("a number")), "deal {number} was made twice");
        }
    }
    let mut gained = Map::from_iter(fair.ids().map(|id| (id, fair.opening_items(id))));
    let mut lost: Map<&Name, Items> = Map::default();
    let acts = fair.acts.borrow();
    for view in &views {
        let book = format!(" {}", view.state.to_json()["book"].as_str().unwrap_or_default());
        let deals = acts.iter().filter_map(|(_, act)| if let Act::Deal(deal) = act { Some(deal) } else { None });
        for leg in deals.filter(|deal| book.contains(&format!(" {} ", deal.number))).flat_map(|deal| &deal.legs) {
            for (from, to, items) in [(&view.id, &leg.with, &leg.give), (&leg.with, &view.id, &leg.take)] {
                lost.entry(from).or_default().add(items);
                gained.entry(to).or_default().add(items);
            }
        }
    }
    for ObjectView { id, items, .. } in &views {
        let (gained, lost) = (&gained[id], lost.remove(id).unwrap_or_default());
        require!(
            items.plus(&lost) == *gained,
            "{id} has {items:?}, but deals {booked:?} leave {gained:?} less {lost:?}"
        );
    }
    Ok(booked)
}

fn booked_at_rest(fair: &Fair, cluster: &mut Cluster) -> Result<Booked, String> {
    check_inventories(fair, |id| cluster.get(id).map_err(|error| error.to_string()))
}

fn booked_in(fair: &Fair, backup: &Taken) -> Result<Booked, String> {
    check_inventories(fair, |id| backup.rows().find(|row| row.id == *id).map(view_of).ok_or(format!("{id} is missing")))
}

/// Holds the books to the answers that had come by a time.
fn check_answers(fair: &Fair, cluster: &Cluster, booked: &Booked, by: Micros) -> Verdict {
    for (request, act) in fair.acts.borrow().iter() {
        let request = &cluster.requests[*request];
        let (Act::Deal(deal), Some(outcome), true) = (act, &request.outcome, request.answered_at < by) else {
            continue;
        };
        let agrees = match (outcome, booked.contains(&deal.number)) {
            // That one catches its trades' errors.
            (Ok(_), is_booked) => is_booked || deal.how == "twice",
            (Err(error), _) if error.code == Code::ScriptError && deal.how != "fail" => false,
            (Err(error), _) if matches!(error.code, Code::Invalid | Code::NotFound | Code::Limit) => false,
            (Err(_), is_booked) => !is_booked || is_in_doubt(outcome),
        };
        require!(agrees, "{deal:?} was answered with {outcome:?}, and the books have {booked:?}");
    }
    Ok(())
}

/// What one request has done to one trader's offer at one window. Offers go by their pledges.
#[derive(Debug)]
enum Change {
    /// It stands until `sure_until` at least, and no longer than `gone_by`.
    Places {
        pledge: Name,
        sure_until: Micros,
        gone_by: Micros,
    },
    Uses(Name),
    /// With its answer, if that came.
    Withdraws(Option<bool>),
    Sees(Option<Name>),
}

#[derive(Debug)]
struct Step {
    change: Change,
    began: Micros,
    /// One that may have done nothing, or may do it at any later time, has no end.
    ended: Option<Micros>,
}

fn steps_of(
    (fair, cluster): (&Fair, &Cluster),
    (window, of): (&Name, &Name),
    booked: &Booked,
    are_clocks_true: bool,
) -> Result<Vec<Step>, String> {
    let (acts, mut steps) = (fair.acts.borrow(), Vec::new());
    let acts = acts.iter().map(|(request, act)| (&cluster.requests[*request], act)).filter(|it| it.0.object == *window);
    for (request, act) in acts.clone() {
        let (began, outcome) = (request.sent_at, request.outcome.as_ref().expect("every request has been answered"));
        let by = if is_in_doubt(outcome) { Micros::MAX } else { request.answered_at };
        let may_have_acted = is_in_doubt(outcome) || outcome.as_ref().map_or_else(|error| error.had_effect, |_| true);
        let change = match (act, outcome) {
            (Act::Deal(deal), _) if booked.contains(&deal.number) => {
                let Some(leg) = deal.legs.iter().find(|leg| leg.with == *of && !leg.take.is_empty()) else { continue };
                let is_covered = acts.clone().any(|(_, act)| {
                    matches!(act, Act::Place { trader, offer } if trader == of && offer.give.covers(&leg.take) && leg.give.covers(&offer.want))
                });
                require!(is_covered, "{deal:?} took what no offer covered");
                Change::Uses(pledge_in(&leg.take).expect("each take has one"))
            }
            (Act::Place { trader, offer }, _) if trader == of && may_have_acted => {
                let lasts = u64::from(offer.lasts_ms.expect("it stands")) * MS;
                let (sure_until, gone_by) = match are_clocks_true {
                    true => (
                        (began + lasts * 98 / 100).saturating_sub(2 * MS),
                        by.saturating_add(lasts * 102 / 100 + 2 * MS),
                    ),
                    false => (0, Micros::MAX),
                };
                Change::Places { pledge: pledge_in(&offer.give).expect("each offer has one"), sure_until, gone_by }
            }
            (Act::Withdraw { trader }, _) if trader == of && may_have_acted => {
                Change::Withdraws(outcome.as_ref().ok().map(|reply| *reply == Reply::Count(1)))
            }
            (Act::Look { trader }, Ok(Reply::Result { result, .. })) if trader == of => {
                Change::Sees(pledge_in(&Items(result.clone())))
            }
            _ => continue,
        };
        let is_sure = outcome.is_ok() || matches!(change, Change::Uses(_));
        steps.push(Step { change, began, ended: is_sure.then_some(by) });
    }
    Ok(steps)
}

/// Whether the steps that are not `done` can follow in some order. `standing` is the step whose offer stands.
fn has_order(steps: &[Step], done: u64, standing: Option<usize>, tried: &mut Set<(u64, Option<usize>)>) -> bool {
    let left = || steps.iter().enumerate().filter(|(at, _)| done >> at & 1 == 0);
    let Some(next_end) = left().filter_map(|(_, step)| step.ended).min() else { return true };
    if !tried.insert((done, standing)) {
        return false;
    }
    let offer = standing.map(|at| match &steps[at].change {
        Change::Places { pledge, sure_until, gone_by } => (pledge, *sure_until, *gone_by),
        other => unreachable!("{other:?} places nothing"),
    });
    let may_have_ended = offer.is_some_and(|(_, sure_until, _)| sure_until <= next_end);
    (may_have_ended && has_order(steps, done, None, tried))
        || left().filter(|(_, step)| step.began <= next_end).any(|(at, step)| {
            let found = offer.filter(|(_, _, gone_by)| step.began < *gone_by).map(|(pledge, ..)| pledge);
            let (fits, next) = match &step.change {
                Change::Places { .. } => (true, Some(at)),
                Change::Uses(pledge) => (found == Some(pledge), None),
                Change::Withdraws(answer) => (answer.is_none_or(|has_stood| has_stood == found.is_some()), None),
                Change::Sees(seen) => (found == seen.as_ref(), standing),
            };
            fits && has_order(steps, done | 1 << at, next, tried)
        })
}

/// A wall clock that has jumped may end an offer early, and one that has been set back does not count a stop.
pub fn check(fair: &Fair, cluster: &mut Cluster, backups: &[Taken], has_wall_jumped: bool) -> Verdict {
    let booked = booked_at_rest(fair, cluster)?;
    check_answers(fair, cluster, &booked, Micros::MAX)?;
    for (window, trader) in fair.windows.iter().flat_map(|it| fair.traders.iter().map(move |trader| (it, trader))) {
        let steps = steps_of((fair, cluster), (window, trader), &booked, !has_wall_jumped)?;
        require!(has_order(&steps, 0, None, &mut Set::default()), "no order fits {trader} at {window}: {steps:?}");
    }
    let check_backup = |backup: &Taken| {
        let earlier = booked_in(fair, backup)?;
        require!(earlier.is_subset(&booked), "deals {earlier:?} are booked, and in the end {booked:?}");
        check_answers(fair, cluster, &earlier, backup.began)
    };
    backups.iter().try_for_each(check_backup).map_err(|fault| format!("in a backup, {fault}"))
}

/// Every deal needs a standing offer, and a restore brings none back.
pub fn check_restored(fair: &Fair, cluster: &mut Cluster, backup: &Taken) -> Verdict {
    let (earlier, booked) = (booked_in(fair, backup)?, booked_at_rest(fair, cluster)?);
    require!(earlier == booked, "the backup has the deals {earlier:?}, and its world {booked:?}");
    for (window, trader) in fair.windows.iter().cycle().zip(&fair.traders) {
        let outcome = cluster.call(window, Op::Withdraw { avatar: trader.clone() });
        require!(outcome == Ok(Reply::Count(0)), "a withdrawal for {trader} at {window} got {outcome:?}");
    }
    Ok(())
}
