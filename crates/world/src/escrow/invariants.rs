//! The sums of holds and of reservations must equal what they stand for, and an object must have all that they promise.

use super::hold_sums::HoldSums;
use super::reservations::{OwnSide, Reservations};
use crate::invariants::{Findings, invariant};
use crate::ledger::Ledger;
use lanternfall_model::{Items, Name};
use std::collections::BTreeMap;

/// The counts of all debits, and of all credits.
fn total<'a>(sides: impl IntoIterator<Item = (&'a Items, &'a Items)>) -> [BTreeMap<&'a [u8], u64>; 2] {
    let mut totals = [BTreeMap::new(), BTreeMap::new()];
    for (total, side) in sides.into_iter().flat_map(|(debit, credit)| [(0, debit), (1, credit)]) {
        side.iter().filter(|it| it.1 > 0).for_each(|(item, count)| *totals[total].entry(item).or_default() += count);
    }
    totals
}

impl HoldSums {
    pub fn check_invariants(&self, ledger: &Ledger, findings: &mut Findings) {
        for (id, holds) in ledger.holds.iter() {
            let are_in_order = holds.is_sorted_by(|older, newer| older.number < newer.number)
                && holds.last().is_some_and(|last| last.number <= ledger.revision);
            invariant!(findings, "holds are listed oldest first", are_in_order, "{id}");
            let counted = total(holds.iter().map(|hold| (&hold.debit, &hold.credit)));
            invariant!(findings, "the sum of holds equals a recount", total(self.sides(id, holds)) == counted, "{id}");
        }
    }
}

impl Reservations {
    /// `sides` has each trade that keeps a reservation: its number, the reservation's, and its own side.
    pub fn check_invariants(&self, sides: &[(u64, u64, &OwnSide)], ledger: &Ledger, findings: &mut Findings) {
        let kept = self.by_object.iter().flat_map(|(id, reserved)| {
            reserved.all.iter_from(0).map(move |reservation| (reservation.trade, reservation.number, id))
        });
        let derived = sides.iter().map(|&(trade, reservation, own)| (trade, reservation, &own.id));
        let subject = |(trade, _, id): &(u64, u64, &Name)| format!("trade {trade} of {id}");
        findings.compare("reservations are those of the live trades and sales", kept, derived, subject);
        let mut by_object = BTreeMap::<&Name, Vec<&OwnSide>>::new();
        sides.iter().for_each(|(.., own)| by_object.entry(&own.id).or_default().push(own));
        for (id, reserved) in self.by_object.iter() {
            let (sides, (debit, credit)) = (by_object.remove(id).unwrap_or_default(), reserved.sides());
            let is_right = !sides.is_empty()
                && total([(&debit, &credit)]) == total(sides.iter().map(|own| (&own.debit, &own.credit)))
                && reserved.property_bytes == sides.iter().map(|own| own.credit.property_bytes()).sum::<usize>();
            invariant!(findings, "the sum of reservations equals a recount", is_right, "{id}");
            self.check_cover(id, ledger, findings);
        }
        for (id, _) in ledger.holds.iter().filter(|(id, _)| self.get(id).is_none()) {
            self.check_cover(id, ledger, findings);
        }
    }

    fn check_cover(&self, id: &Name, ledger: &Ledger, findings: &mut Findings) {
        let Some(object) = ledger.objects.get(id) else {
            return findings.add("an object with holds or reservations exists", id.to_string());
        };
        let reserved = self.get(id).map(|reserved| reserved.sides());
        let held = ledger.holds_on(id).iter().map(|hold| (&hold.debit, &hold.credit));
        let [promised, _] = total(held.chain(reserved.iter().map(|(debit, credit)| (debit, credit))));
        for (item, count) in promised {
            let (has_them, item) = (object.items.count(item) >= count, String::from_utf8_lossy(item));
            invariant!(findings, "an object has what it holds and reserves", has_them, "{id}, for {count} {item}");
        }
    }
}
