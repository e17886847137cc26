//! Works out a turn's footprint, and the footprint of the code ahead of it.

use crate::ledger::{Awaited, Footprint, Mode, Part};
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use crate::owner::trading::live::Trades;
use crate::owner::triggers::listens::listen_of;
use crate::owner::triggers::timers::timer_of;
use lanternfall_model::stores::OFFERS;
use lanternfall_model::{Items, Legs, Name, Packed, handler_of, is_unnamed_timer_of};
use lanternfall_script::{self as script, Access, Call, Looks, Reach};

pub fn is_awaited(call: &Call) -> bool {
    call.traits().is_effect()
}

/// One cancel ends all of a handler's unnamed timers, so they are one part.
fn timer(name: &Name) -> Part<'_> {
    let handler = handler_of(name);
    Part::Timer(if is_unnamed_timer_of(name, handler) { handler.as_bytes() } else { name.as_bytes() })
}

pub fn add_items(used: &mut Footprint, moved: &Items) {
    moved.iter().for_each(|(item, _)| used.add(Part::Item(item), Mode::Changes));
}

fn add_trade(used: &mut Footprint, legs: &Legs) {
    legs.iter().flat_map(|leg| [&leg.give, &leg.take]).for_each(|side| add_items(used, side));
}

/// All that a turn has used. One that has paused has no `patch`, and one that has failed keeps none of its actions.
pub fn of_turn(
    handler: &Handler,
    (looks, patch): (Looks, Option<&Packed>),
    (actions, has_failed): (&Actions, bool),
    trades: &Trades,
) -> Footprint {
    let mut used = Footprint::of(Part::Object, Mode::ReadsSome);
    if looks.at_version {
        used.add(Part::Object, Mode::Reads);
    }
    add_reads(&mut used, looks, actions);
    patch.iter().flat_map(|it| it.fields()).for_each(|(field, _)| used.add(Part::Field(field), Mode::Changes));
    if !has_failed {
        actions.calls.iter().for_each(|(_, call)| add_action(&mut used, call, &handler.start.event.object));
    }
    let voted = handler.recall.trade.map(|number| trades.awaited(number));
    for on in voted.iter().chain(handler.progress.waits.iter().map(|wait| &wait.on)) {
        if let Awaited::Trade { legs, .. } = on {
            add_trade(&mut used, legs);
        }
    }
    // A timer's or a watch's run uses up what set it off.
    if handler.notes.is_empty() {
        let target = handler.start.event.view.as_ref().map(|view| view.id.clone());
        let watch = target.or_else(|| listen_of(&handler.start));
        let watch = watch.as_ref().map(|id| Part::Watch(id.as_bytes()));
        let fired = timer_of(&handler.start);
        let fired = fired.as_ref().map(|(.., name)| timer(name));
        watch.into_iter().chain(fired).for_each(|part| used.add(part, Mode::Changes));
    }
    used
}

/// A field that the turn set to the value that it had is among its looks.
fn add_reads(used: &mut Footprint, looks: Looks, actions: &Actions) {
    let fields =
        looks.fields.iter().map(|it| Part::Field(it.as_bytes())).chain(looks.at_whole_state.then_some(Part::State));
    let stored = looks.stores.iter().map(|(store, key)| match key {
        Some(key) => Part::Key(store.as_bytes(), key.as_bytes()),
        None => Part::Store(store.as_bytes()),
    });
    let lacked = actions.lacked.iter().flat_map(Items::iter).map(|(item, _)| Part::Item(item));
    let counted = actions.items.is_some().then_some(Part::Items);
    let spawned = actions.has_failed_spawn.then_some(Part::Spawns);
    let offers = OFFERS;
    let offers = actions.has_read_offers.then_some(Part::Store(offers.as_bytes()));
    for part in fields.chain(stored).chain(lacked).chain(counted).chain(spawned).chain(offers) {
        used.add(part, Mode::Reads);
    }
}

fn add_action(used: &mut Footprint, call: &Call, own: &Name) {
    // A passer counts as earlier, so its send must not land after a holder's write or call to the same object.
    match call {
        Call::Write { id, .. } | Call::Call { id, .. } => used.add(Part::Target(id.as_bytes()), Mode::Reads),
        Call::Send { id, reply: Some(reply), .. } => {
            used.add(Part::Target(id.as_bytes()), Mode::Changes);
            used.add(timer(&reply.0), Mode::Changes);
        }
        Call::Send { id, .. } => used.add(Part::Target(id.as_bytes()), Mode::Changes),
        Call::Timer { .. } => used.add(Part::DUE_TIMES, Mode::Changes),
        _ => {}
    }
    let part = match call {
        Call::Trade { legs, .. } => return add_trade(used, legs),
        Call::Supply { minted, burned } => return add_items(used, &minted.plus(burned)),
        Call::Set { store, key, .. } => Part::Key(store.as_bytes(), key.as_bytes()),
        Call::Destroy => Part::Object,
        // The other side may give anything in return.
        Call::Call { offer: Some(_), .. } => Part::Items,
        Call::Write { id, .. } if id == own => Part::State,
        Call::Timer { name, .. } | Call::Cancel { name } => timer(name),
        Call::Watch { id, .. } | Call::Unwatch { id } => Part::Watch(id.as_bytes()),
        Call::Sense { .. } => Part::Sensors,
        Call::Send { .. } => Part::Sends,
        Call::Spawn { .. } => Part::Spawns,
        Call::Emit { .. } => Part::Emits,
        // These change only their target.
        Call::Write { .. } | Call::Call { offer: None, .. } => return,
        // These are never among a turn's actions. A mint is there as part of its turn's `Supply`.
        Call::Read { .. } | Call::Near { .. } | Call::Lock { .. } | Call::Sleep { .. } | Call::Mint { .. } => return,
    };
    used.add(part, Mode::Changes);
}

fn part_of(reach: &Reach) -> Part<'_> {
    static OFFER_STORE: Name = OFFERS;
    match reach {
        Reach::Field(field) => Part::Field(field.as_bytes()),
        Reach::Key(store, key) => Part::Key(store.as_bytes(), key.as_bytes()),
        Reach::Store(store) => Part::Store(store.as_bytes()),
        Reach::Timer(name) => timer(name),
        Reach::Timers => Part::Timers,
        Reach::Watch(id) => Part::Watch(id.as_bytes()),
        Reach::Watches => Part::Watches,
        Reach::Sends => Part::Sends,
        Reach::Emits => Part::Emits,
        Reach::Spawns => Part::Spawns,
        Reach::Clock => Part::Clock,
        Reach::Items => Part::Items,
        Reach::Offers => Part::Store(OFFER_STORE.as_bytes()),
        Reach::Other(id) => Part::Other(id.as_bytes()),
        Reach::Others => Part::Others,
    }
}

/// The parts that code ahead uses, with the due times for each timer.
fn parts_of(uses: &[(Reach, Access)]) -> impl Iterator<Item = (Part<'_>, Access)> {
    let has_timer = uses.iter().any(|(reach, _)| matches!(reach, Reach::Timer(_)));
    let parts = uses.iter().map(|(reach, access)| (part_of(reach), *access));
    parts.chain(has_timer.then_some((Part::DUE_TIMES, Access::Changes)))
}

pub fn of_reach(code: &script::Reachable) -> Footprint {
    let mut reach = Footprint::of(Part::Object, Mode::ReadsSome);
    for (part, access) in parts_of(&code.uses) {
        let mode = match access {
            Access::Reads => Mode::Reads,
            Access::Counts => Mode::ChangesSome,
            Access::Changes => Mode::Changes,
        };
        reach.add(part, mode);
    }
    code.callees.iter().for_each(|(id, _)| reach.add(Part::Callee(id.as_bytes()), Mode::Reads));
    reach
}

/// For a trade that a handler with a reach waits for.
pub fn add_open_trade(reach: &mut Footprint, legs: &Legs) {
    let parties = legs.parties().map(|party| Part::Other(party.as_bytes()));
    parties.chain([Part::Items, part_of(&Reach::Offers)]).for_each(|part| reach.add(part, Mode::Changes));
}

/// What a declared handler may use after its receipt.
#[derive(Default)]
pub struct Ahead {
    pub firm: Footprint,
    pub counts: Footprint,
}

impl Ahead {
    pub fn of(code: &script::Ahead, has_looked: bool) -> Ahead {
        let mut ahead = Ahead::default();
        let script::Ahead::Uses(uses) = code else { return ahead };
        for (part, access) in parts_of(uses) {
            // A sharer that has looked has a place in the order. Its sends would show another if they landed late, and no
            // plain turn may come between it and its counts.
            match access {
                Access::Reads => ahead.firm.add(part, Mode::Reads),
                Access::Counts if !has_looked => ahead.counts.add(part, Mode::ChangesSome),
                Access::Counts if matches!(part, Part::Field(_)) => ahead.firm.add(part, Mode::ChangesSome),
                Access::Counts | Access::Changes => ahead.firm.add(part, Mode::Changes),
            }
        }
        ahead
    }

    pub fn is_empty(&self) -> bool {
        self.firm.is_empty() && self.counts.is_empty()
    }
}
