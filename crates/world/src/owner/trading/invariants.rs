//! Live trades and sales must agree with the reservations, and each must have something ahead that moves it on.

use crate::invariants::{Findings, invariant};
use crate::ledger::Ledger;
use crate::owner::schedule::invariants::Resumes;
use crate::owner::trading::live::{Asker, Trades};
use crate::owner::trading::parties::Stage;
use crate::owner::trading::sales::{Sales, Votes};
use crate::pool::Charge;
use crate::tickets::SALE;
use lanternfall_model::{Name, Set};

impl Trades {
    pub fn check_invariants(&self, ledger: &Ledger, resumes: &Resumes, findings: &mut Findings) {
        let of_trades = self.live.iter().filter_map(|(number, it)| Some((number, it.reservation?, &it.own)));
        let of_sales = self.sales.rows.iter().filter_map(|(number, it)| Some((number, it.reservation?.get(), &it.own)));
        self.reserved.check_invariants(&Vec::from_iter(of_trades.chain(of_sales)), ledger, findings);
        self.sums.check_invariants(ledger, findings);
        self.sales.check_invariants(resumes, findings);
        let kept = self.by_pair.iter().flat_map(|(pair, numbers)| numbers.iter().map(|number| (*number, pair.clone())));
        let derived = self.live.iter().flat_map(|(number, trade)| trade.pairs().map(move |pair| (number, pair)));
        let subject = |(number, (id, party)): &(u64, (Name, Name))| format!("trade {number} of {id} with {party}");
        findings.compare("handlers' trades are listed by their parties", kept, derived, subject);
        if self.live.len() > 0 {
            self.check_live(findings);
        }
    }

    fn check_live(&self, findings: &mut Findings) {
        let paused = Set::from_iter(self.paused.iter().map(|(_, number)| *number));
        let reviews = Set::from_iter(self.reviews.iter().copied());
        for (number, trade) in self.live.iter() {
            let (id, has_holds) = (&trade.own.id, trade.parties.0.iter().any(|party| party.hold().is_some()));
            let is_own = trade.id.number == number && number <= self.last_number && self.sales.get(number).is_none();
            invariant!(findings, "a trade has a number of its own", is_own, "trade {number} of {id}");
            let has_asked = trade.parties.0.iter().all(|party| party.stage == Stage::Asked || party.hold().is_some());
            let is_under_way = if trade.is_placing() { has_asked } else { trade.reservation.is_some() };
            let is_covered = is_under_way || !has_holds;
            invariant!(findings, "a trade with holds has its reservation", is_covered, "trade {number} of {id}");
            let will_ask = is_under_way || paused.contains(&number);
            invariant!(findings, "a trade with no reservation will ask again", will_ask, "trade {number} of {id}");
            let is_reviewed = trade.review_at.map_or(!has_holds, |due| reviews.contains(&(due, number)));
            invariant!(findings, "a trade with holds has a review coming", is_reviewed, "trade {number} of {id}");
        }
    }

    /// Each live trade of a handler's, with that handler and its object.
    pub fn of_handlers(&self) -> impl Iterator<Item = (u64, u64, &Name)> {
        self.live.iter().filter_map(|(number, trade)| match trade.asker {
            Asker::Handler(handler, _) => Some((number, handler, &trade.own.id)),
            Asker::Transfer { .. } | Asker::Thing { .. } => None,
        })
    }
}

impl Sales {
    pub fn charges(&self) -> impl Iterator<Item = &Charge> {
        self.rows.values().flat_map(|sale| &sale.request).flat_map(|request| &request.charges)
    }

    fn check_invariants(&self, resumes: &Resumes, findings: &mut Findings) {
        let is_at_rest = self.in_hand.is_none() && self.taker.is_none() && self.votes.is_empty();
        invariant!(findings, "no sale is in hand between steps", is_at_rest, "sale {:?}", self.in_hand);
        let subject = |number: u64| match self.get(number) {
            Some(sale) => format!("sale {number} of {}", sale.own.id),
            None => format!("the ended sale {number}"),
        };
        let kept = self.by_lane.iter().map(|(lane, number)| (*lane, *number));
        let derived =
            self.rows.iter().filter(|(_, sale)| sale.request.is_some()).map(|(number, sale)| (sale.lane, number));
        findings.compare("a lane lists the sale that has its request", kept, derived, |row| subject(row.1));
        let derived = self.rows.iter().filter(|(_, sale)| sale.reservation.is_none()).map(|(number, _)| number);
        findings.compare("lapsed sales are listed", self.lapsed.iter().copied(), derived, |number| subject(*number));
        for (number, sale) in self.rows.iter() {
            let (has_lapsed, has_votes) = (sale.reservation.is_none(), !matches!(sale.votes, Votes::Awaited));
            let is_bare = !has_lapsed || (sale.request.is_some() && !has_votes);
            invariant!(findings, "a lapsed sale keeps only its request", is_bare, "{}", subject(number));
            let has_news = has_lapsed || has_votes;
            let is_queued = || sale.request.is_none() || resumes.tickets_of(number).any(|ticket| ticket == SALE);
            let is_right = if sale.is_woken { is_queued() } else { !has_news && sale.request.is_some() };
            invariant!(findings, "a sale with news is in its queue", is_right, "{}", subject(number));
        }
    }
}
