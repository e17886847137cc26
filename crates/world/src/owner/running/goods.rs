//! A turn's mints and burns.
//!
//! They are summed into one action, which is recorded when the turn ends, so an error or a rival undoes them for nothing.
//!
//! A smith mints a sword and trades it while its turn is still a draft. The sword is in no ledger yet, and no rival can
//! take it, so the trade reserves nothing for it. The mint and the verdict go into one log entry. When a rival outdates
//! the draft, the next run gets the same serial for the same kind and properties. It then asks for the same trade, and
//! finds its vote. So sales go side by side, as purchases from stock do. With other properties it gets another serial,
//! since the buyer's hold has the first run's.

use crate::context::{Context, Link};
use crate::ledger::{Awaited, inventory_bytes};
use crate::owner::Owner;
use crate::owner::books::Books;
use crate::owner::memory::shortage::is_shortage;
use crate::owner::running::Running;
use crate::owner::running::turn::{Actions, TurnHost, Waiting};
use lanternfall_model::items::{Serials, kind_of};
use lanternfall_model::{Code, Error, Items, Legs, Name, Packed, wire};
use lanternfall_script::{Answer, Answered, Call, Ticket};

impl Actions {
    /// What the turn has minted and burned so far.
    #[inline]
    pub fn supply(&self) -> Option<(&Items, &Items)> {
        self.calls.iter().find_map(|(_, call)| match call {
            Call::Supply { minted, burned } => Some((minted, burned)),
            _ => None,
        })
    }

    /// A burn, a destroy and a trade that lacks items all tell the script something of what its object holds.
    pub fn has_tested_items(&self) -> bool {
        let has_burned = self.supply().is_some_and(|(_, burned)| !burned.is_empty());
        has_burned || self.items.is_some() || !self.lacked.is_empty() || self.destroys()
    }
}

impl Running {
    pub(in crate::owner) fn name_unique(&mut self, kind: &str, books: &Books, link: &mut Link) -> Name {
        let mut entropy = || wire::encode(&(books.shard, books.reign, link.unix_ms, link.random.u128(..)));
        self.serials.get_or_insert_with(|| Serials::starting_from(&entropy())).next_of(kind)
    }
}

impl TurnHost<'_> {
    pub(super) fn mint(&mut self, ticket: Ticket, kind: Name, count: u64, properties: Option<Packed>) -> Answer {
        let (minted, item) = match properties {
            None => (Items::of([(&*kind, count)]), kind),
            Some(properties) => {
                let item = self.name_mint(&kind, &properties);
                (Items::unique(&item, properties), item)
            }
        };
        self.supply(ticket, &minted, &Items::NONE)?;
        Ok(Answered::Value(Packed::text(&item)))
    }

    fn name_mint(&mut self, kind: &Name, properties: &Packed) -> Name {
        if let Some(undone) = &mut self.recall.undone_mints {
            self.actions.cost += undone.0.bytes().len() as u64 / 8;
            let is_same = |(item, its): &(&[u8], &[u8])| *its == properties.bytes() && kind_of(item) == kind.as_bytes();
            if let Some((item, _)) = undone.0.fields().find(is_same) {
                let item = Name::new(&*String::from_utf8_lossy(item));
                undone.remove(&Items::of([(&*item, 1)]));
                return item;
            }
        }
        self.owner.running.name_unique(kind, &self.owner.books, &mut self.cx.link)
    }

    /// Adds to the turn's mints and burns, if their sum is still possible.
    pub(super) fn supply(&mut self, ticket: Ticket, minted: &Items, burned: &Items) -> Answer {
        if self.actions.destroys() {
            return Err(Code::NotFound.because(format!("{} has been destroyed", self.start.event.object)));
        }
        let none = Items::NONE;
        self.actions.bytes += minted.0.bytes().len() + burned.0.bytes().len();
        let (earlier_mints, earlier_burns) = self.actions.supply().unwrap_or((&none, &none));
        let (minted, burned) = (earlier_mints.plus(minted), earlier_burns.plus(burned));
        if minted.is_empty() && burned.is_empty() {
            return Ok(Answered::Value(Packed::NIL));
        }
        if let Err(error) = self.check_supply(&minted, &burned) {
            self.actions.was_short_of_room |= is_shortage(&error);
            return Err(error);
        }
        self.actions.calls.retain(|(_, call)| !matches!(call, Call::Supply { .. }));
        self.actions.calls.push((ticket, Call::Supply { minted, burned }));
        Ok(Answered::Value(Packed::NIL))
    }

    pub(super) fn check_supply(&mut self, minted: &Items, burned: &Items) -> Result<(), Error> {
        let own = &self.start.event.object;
        let items = self.owner.books.objects.get(own).map_or(Items::NONE, |object| object.items.clone());
        let with_mints = items.plus(minted);
        self.actions.cost += 500 + with_mints.0.bytes().len() as u64 / 2;
        let creator = &self.owner.books.kinds[self.start.kind as usize].creator;
        if let growth @ 1.. = inventory_bytes(&with_mints).saturating_sub(inventory_bytes(&items)) {
            self.owner.check_growth(creator, self.actions.growth + growth)?;
        }
        let mut checked = self.owner.check_supply(own, (minted, burned), self.recall.trade);
        // An earlier run's trade may be what has reserved the items, or that of a rival who can still come later.
        if checked.as_ref().is_err_and(|error| error.code == Code::Conflict) {
            self.owner.drop_spare_trades(self.recall, self.cx);
            self.owner.lapse_drafts_trades(own, self.cx);
            checked = self.owner.check_supply(own, (minted, burned), self.recall.trade);
        }
        if checked.as_ref().is_err_and(|error| error.code == Code::Conflict) {
            let mut sides = self.owner.books.holds_on(own).iter().flat_map(|hold| [&hold.debit, &hold.credit]);
            self.recall.needs_verdict |= sides.any(|side| burned.iter().any(|(item, _)| side.count(item) > 0));
        }
        // A refusal tells the script what its object holds.
        checked.inspect_err(|_| self.actions.items = Some(items))
    }

    /// Notes which of a trade's items this turn has minted. A trade that ends its turn finds them in the ledger instead.
    #[inline]
    pub(super) fn draw_on_mints(&mut self, legs: &mut Legs) -> Result<(), Error> {
        let pauses = matches!(self.actions.waiting, Waiting::Pauses | Waiting::TradePauses);
        let Some((minted, burned)) = self.actions.supply().filter(|_| pauses) else { return Ok(()) };
        let (own, needs) = (&self.start.event.object, legs.needs());
        let (from_stock, burned_stock) = (needs.minus(&minted.minus(burned)), burned.minus(minted));
        let stock = || self.owner.books.objects.get(own).map_or(Items::NONE, |object| object.items.clone());
        // The ledger still has what the turn has burned, so the trade itself would find enough.
        let is_short = |&(item, count): &(&[u8], u64)| matches!(burned_stock.count(item), burned @ 1.. if stock().count(item) < count + burned);
        if let Some((item, _)) = from_stock.iter().find(is_short) {
            self.actions.items = Some(stock());
            return Err(Code::Insufficient.because(format!("{own} has too few {}", String::from_utf8_lossy(item))));
        }
        let mut given = needs.minus(&from_stock);
        given.describe(minted);
        legs.minted = Some(given.into());
        Ok(())
    }
}

impl Owner {
    /// `trade` is one that will commit with the mints and burns.
    pub(super) fn check_supply(
        &self,
        own: &Name,
        (minted, burned): (&Items, &Items),
        trade: Option<u64>,
    ) -> Result<(), Error> {
        // What the trade needs from the stock is reserved, and `can_exchange` counts that.
        let left_by = |legs: &Legs| minted.plus(&legs.needs()).plus(&legs.takes()).minus(&legs.gives());
        let in_hand = trade.map_or_else(|| minted.clone(), |number| left_by(self.trades.legs(number)));
        let from_stock = burned.minus(&in_hand);
        if !self.can_exchange(own, &from_stock, minted, true)? {
            // No verdict will free what the turn's own trade has reserved.
            if let Some(number) = trade {
                self.can_exchange(own, &from_stock.plus(&self.trades.legs(number).needs()), &Items::NONE, true)?;
            }
            return Err(Error::conflict_at(own, "cannot burn items that a trade under way has reserved"));
        }
        Ok(())
    }

    /// The trade may give what the turn has minted, and bring what it has burned.
    pub(super) fn commit_supply(
        &mut self,
        id: &Name,
        (minted, burned): (&Items, &Items),
        trade: Option<u64>,
        cx: &mut Context,
    ) {
        self.record_supply(id, minted, &Items::NONE, cx);
        if let Some(number) = trade {
            self.commit_trade(number, cx);
        }
        self.record_supply(id, &Items::NONE, burned, cx);
    }

    /// A count of a turn's own object shows the turn's mints and burns.
    #[inline]
    pub(super) fn show_supply(&self, own: &Name, actions: &Actions, on: &Awaited, answer: &mut Answer) {
        let (Some((minted, burned)), Awaited::Read { query, .. }) = (actions.supply(), on) else { return };
        if let Ok(
            Answered::Count { version, age_ms, .. }
            | Answered::Items { version, age_ms, .. }
            | Answered::Item { version, age_ms, .. },
        ) = *answer
            && let Some(object) = self.books.objects.get(own).filter(|_| query.ids().contains(own))
        {
            *answer = Ok(query.answer_from(&object.items.plus(minted).minus(burned), version, age_ms));
        }
    }
}
