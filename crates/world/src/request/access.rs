//! Who may ask for what, and whether the request is well formed. Scripts' arguments were checked by the engine.

use crate::request::Caller;
use lanternfall_model::backup::split_avatar_mark;
use lanternfall_model::items::is_goods;
use lanternfall_model::mending::CLOSED_FOR_MENDING;
use lanternfall_model::messages::{Purpose, check_stored_id, creator_of_feed};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{NO_SCRIPT, Op, Supply, Wanted, Write};
use lanternfall_model::things::{SAVED, is_thing};
use lanternfall_model::{
    Code, Error, MAP_OBJECT, Name, OPERATOR, Offer, Packed, Principal, Role, SCRIPT_PREFIX, Value, check_id,
    check_name, dressing_error, is_of_avatar, is_private, is_secretive_table, limits, script_object_id,
};

pub use lanternfall_model::is_bare;

/// Stands for a game server, and is no creator's name.
pub static OUTSIDER: Name = Name::new_static("$game");

fn allow(is_allowed: bool, rule: &str) -> Result<(), Error> {
    if is_allowed { Ok(()) } else { Err(Code::Denied.because(rule)) }
}

/// A script's call or send, from a handler's name that was kept `with_avatar_mark`.
pub fn event_for(to: &Name, handler: &str, args: Packed, offer: Option<Offer>) -> Op {
    let (name, is_on_avatar) = split_avatar_mark(handler);
    Op::Event { name: name.into(), args, avatar: is_on_avatar.then(|| to.clone()), offer }
}

/// To a script, every bare name stands for an avatar, since a game server may have given it to an earlier handler. A creator's
/// object that a release stored under one is out of scripts' reach. They could otherwise be made to show its private fields.
pub fn check_avatar(id: &str, creator: &str) -> Result<(), Error> {
    if creator == OPERATOR { Ok(()) } else { Err(Code::Denied.because(format!("{id} is not an avatar"))) }
}

/// The object is not of the creator that its offer needs.
pub fn wrong_offerer(id: &str) -> Error {
    Code::Denied.because(match is_bare(id) {
        true => format!("{id} is not an avatar, or not the object that made the offer"),
        false => format!("the offer was made by an earlier object named {id}"),
    })
}

/// A region may have a player's name, and its objects must not dress that player.
pub fn check_spawn((parent, creator): (&str, &str), child: &str) -> Result<(), Error> {
    allow(!is_thing(parent), "a thing cannot spawn, since its owner could not pack what it left behind")?;
    let may_attach = is_of_avatar(parent) || creator == OPERATOR;
    if may_attach || !is_of_avatar(child) { Ok(()) } else { Err(dressing_error(child)) }
}

pub fn check_destroy(id: &str) -> Result<(), Error> {
    allow(!is_thing(id), "a thing is its owner's, and cannot destroy itself")
}

/// The script's name, if `id` is the object of one of `creator`'s scripts.
pub fn script_name<'a>(id: &'a str, creator: &str) -> Option<&'a str> {
    id.strip_prefix(script_object_id(creator, "").as_str())
}

/// Whose scripts the request may work on. Only an operator restores, since no quota applies to that.
pub fn deployer<'a>(holder: &'a Principal, id: &'a str, op: &Op) -> Option<&'a str> {
    match op {
        Op::RestoreScript { .. } if holder.role != Role::Operator => None,
        Op::RestoreScript { .. } => {
            let (creator, _) = id.strip_prefix(SCRIPT_PREFIX)?.split_once('/')?;
            check_name("creator", creator).ok().map(|()| creator)
        }
        _ => holder.creator(),
    }
}

fn check_source(source: &str) -> Result<(), Error> {
    if lanternfall_model::source::unmarked(source).len() > limits::SOURCE_BYTES {
        return Err(Code::Limit.because(format!("a script's source may have {} bytes", limits::SOURCE_BYTES)));
    }
    Ok(())
}

fn check_hash(hash: &str) -> Result<(), Error> {
    if !(8..=32).contains(&hash.len()) || !hash.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')) {
        return Err(Code::Invalid.because("name a version by the first 8 to 32 digits of its hash, in lower case"));
    }
    Ok(())
}

fn check_write(write: &Write) -> Result<(), Error> {
    write.set.check_map("set")?;
    write.add.check_map("add")?;
    match write.add.fields().find(|(_, amount)| !matches!(Value::read(amount), Value::Number(_))) {
        Some((field, _)) => {
            Err(Code::Invalid.because(format!("add.{} must be a number", String::from_utf8_lossy(field))))
        }
        None => Ok(()),
    }
}

/// Whether, of all items, it only burns creators' goods.
fn is_discard(Supply { mint, burn, .. }: &Supply) -> bool {
    mint.is_empty() && !burn.is_empty() && burn.iter().all(|(item, _)| is_goods(item))
}

fn check_supply(supply: &Supply, is_allowed: bool) -> Result<(), Error> {
    allow(is_allowed || is_discard(supply), "only an operator can mint, or burn anything but creators' goods")?;
    supply.mint.check_mint("mint")?;
    supply.burn.check_inventory("burn")?;
    check_write(&supply.write)
}

#[inline]
fn check_speaker(holder: &Principal, avatar: Option<&str>) -> Result<(), Error> {
    allow(matches!(holder.role, Role::Operator | Role::Game), "only a game server speaks for an avatar")?;
    avatar.map_or(Ok(()), check_id)?;
    allow(
        holder.role == Role::Operator || avatar.is_none_or(is_bare),
        "a game server speaks only for avatars, which have bare names",
    )
}

/// The checks that need only the request.
pub fn check_request(caller: &Caller, id: &str, op: &Op) -> Result<(), Error> {
    let holder = match (caller, op) {
        (Caller::Client(holder, _), _) => holder,
        // An emit's letter runs no handler, so it may have any name.
        (Caller::Script { is_send: true, .. }, Op::Event { name, .. }) if Purpose::split(name).is_some() => {
            return Ok(());
        }
        (Caller::Script { sender, .. }, Op::Event { name, .. }) => {
            return allow(
                !name.starts_with('_') || sender.object == id,
                "only the object itself can raise a `_` handler",
            );
        }
        (Caller::Script { .. }, Op::Write(write)) => return check_write(write),
        (Caller::Script { .. }, _) => return allow(false, "scripts only write, call and send"),
    };
    let is_operator = holder.role == Role::Operator;
    if holder.role == Role::Login {
        let is_for_avatar = is_bare(id) && matches!(op, Op::Create(_) | Op::Get { .. } | Op::Place(_) | Op::Stay);
        allow(is_for_avatar, "a login token only makes, reads and places avatars")?;
    }
    if let Op::Admin(_) = op {
        return allow(is_operator && id == MAP_OBJECT, "only an operator can change the cluster");
    }
    if matches!(op, Op::Deploy { .. } | Op::RestoreScript { .. } | Op::Rollback | Op::Revise(_) | Op::Source)
        || (matches!(op, Op::Delete) && id.starts_with(SCRIPT_PREFIX))
    {
        let name = deployer(holder, id, op).and_then(|creator| script_name(id, creator));
        check_name("script", name.ok_or_else(|| Code::Denied.because("only its creator can work on a script"))?)?;
    } else if matches!(op, Op::Backup(_) | Op::Feed { .. }) {
        check_stored_id(id)?;
    } else {
        check_id(id)?;
    }
    match op {
        Op::Event { name, args, avatar, offer } => {
            check_name("handler", name)?;
            allow(!name.starts_with('_'), "only the object itself can raise a `_` handler")?;
            args.check("args")?;
            if avatar.is_some() || offer.is_some() {
                check_speaker(holder, avatar.as_deref())?;
            }
            let Some(offer) = offer else { return Ok(()) };
            if avatar.is_none() {
                return Err(Code::Invalid.because("an offer needs the avatar that makes it"));
            }
            offer.check()
        }
        Op::Withdraw { avatar } => check_speaker(holder, Some(avatar)),
        Op::Guarded(_) => unreachable!("its guard comes off first"),
        Op::Write(write) => check_write(write),
        Op::Place(_) | Op::Stay if holder.role == Role::Creator => {
            allow(false, "only a login token or a game server knows where avatars are")
        }
        Op::Frame(_) | Op::NewestFrame => check_bare("region", id).and(holder.check_region(id)),
        Op::Stay => check_bare("avatar", id),
        Op::Place(placing) => {
            let mut regions = placing.region.iter().chain(placing.from.iter().flatten());
            check_bare("avatar", id).and(regions.try_for_each(|region| check_bare("region", region)))
        }
        Op::TakenKeys(keys) if keys.len() > limits::FRAME_EVENTS => {
            Err(Code::Limit.because(format!("a request may ask for {} keys", limits::FRAME_EVENTS)))
        }
        Op::Store(read) => check_name("store", &read.0).and(read.1.check()),
        Op::SetScript { script, .. } => check_name("script", script),
        Op::Scripts(query) => allow(
            query.creator.as_ref().map_or(is_operator, |creator| holder.controls(creator)),
            "a creator can list only their own scripts",
        ),
        Op::Objects(query) => allow(holder.controls(&query.creator), "a creator can list only their own objects"),
        Op::Feed { .. } => allow(
            creator_of_feed(id).is_some_and(|creator| holder.controls(creator)),
            "only its creator or an operator can read a feed",
        ),
        Op::Backup(request) => {
            allow(is_operator, "only an operator can back up or restore")?;
            request.check()
        }
        Op::Supply(supply) => check_supply(supply, is_operator),
        Op::Mend(mend) => {
            allow(holder.role != Role::Game, "a game server cannot write stores or a state_version")?;
            let closes = mend.state_version.is_some_and(|version| CLOSED_FOR_MENDING.contains(&version));
            allow(is_operator || !closes, "so high a state_version is kept for `lanternfall revert`")?;
            allow(is_operator || mend.mint_unique.is_none(), "only an operator can mint a unique item by a write")?;
            check_supply(&mend.supply, is_operator || !mend.supply.has_items()).and_then(|()| mend.check())
        }
        Op::PlaceThing(placement) => {
            allow(is_operator || holder.role == Role::Game, "only a game server or an operator places a thing")?;
            placement.check(id)?;
            allow(is_operator || !placement.state.has_private_field(), "a game server gives a thing no private field")
        }
        Op::Pack(packing) => {
            allow(is_operator || holder.role == Role::Game, "only a game server or an operator packs a thing")?;
            allow(is_operator || packing.to.is_none(), "only an operator packs a thing for another than its owner")?;
            packing.check(id)
        }
        Op::Create(_) if is_thing(id) => {
            Err(Code::Invalid.because(format!("{id} has a `~`, which only the id of a placed thing may have")))
        }
        Op::Create(create) => {
            allow(holder.role != Role::Game, "a game server cannot make objects")?;
            allow(
                holder.role != Role::Creator || !is_bare(id),
                "only an operator can make a bare name; use `region:name`",
            )?;
            create.state.check_map("state")?;
            // An avatar is the operator's object, so its script would run with the operator's rights.
            allow(
                holder.role != Role::Login || (create.script.is_none() && !create.state.has_private_field()),
                "a login token gives an avatar no script and no private field",
            )?;
            create.items.check_mint("items")?;
            allow(is_operator || create.items.is_empty(), "only an operator can mint items")?;
            allow(
                create.creator.as_ref().is_none_or(|creator| holder.controls(creator)),
                "only an operator can make another creator's object",
            )?;
            create.creator.as_ref().map_or(Ok(()), |creator| check_name("creator", creator))?;
            create.script.as_ref().map_or(Ok(()), |script| check_name("script", script))
        }
        Op::Transfer(transfer) => {
            check_id(&transfer.to)?;
            transfer.give.check_inventory("give")?;
            transfer.take.check_inventory("take")?;
            allow(is_operator || transfer.take.is_empty(), "only an operator can take items without an offer")
        }
        Op::Deploy { source } | Op::RestoreScript { source, .. } => check_source(source),
        Op::Revise(revision) => {
            revision.replaced().filter(|hash| *hash != NO_SCRIPT).map_or(Ok(()), check_hash)?;
            match &revision.to {
                Wanted::Source(source) => check_source(source),
                Wanted::Gathered { text, modules } => {
                    check_source(text).and(check_source(modules.as_deref().unwrap_or_else(|error| &error.message)))
                }
                Wanted::Version(hash) => check_hash(hash),
                Wanted::Previous => Ok(()),
            }
        }
        Op::Admin(_)
        | Op::Rollback
        | Op::Source
        | Op::Delete
        | Op::Get { .. }
        | Op::Stores
        | Op::TakenKeys(_)
        | Op::Absence
        | Op::Failed(_)
        | Op::List { .. }
        | Op::Transfers { .. } => Ok(()),
    }
}

#[inline]
fn write_in(op: &Op) -> Option<&Write> {
    match op {
        Op::Write(write) => Some(write),
        op => Some(&op.supply()?.write),
    }
}

/// A write replaces whole fields, so a game server could erase a private field inside one without ever seeing it.
pub fn check_overwrite(caller: &Caller, op: &Op, state: &Packed) -> Result<(), Error> {
    let (Caller::Client(Principal { role: Role::Game, .. }, _), Some(write)) = (caller, write_in(op)) else {
        return Ok(());
    };
    let mut written = write.set.fields().map(|(name, _)| name).peekable();
    let erases = state.fields().any(|(name, old)| {
        while written.next_if(|other| *other < name).is_some() {}
        written.peek() == Some(&name) && is_secretive_table(old)
    });
    allow(!erases, "a game server cannot replace a value that has a private field inside it")
}

/// Whose request this is, as far as private fields go. An operator, who sees all, is no one.
pub fn asker_of(caller: &Caller) -> Option<&Name> {
    match caller {
        Caller::Client(Principal { role: Role::Game | Role::Login, .. }, _) => Some(&OUTSIDER),
        _ => caller.creator(),
    }
}

/// A thing's rules, where they differ from those of any other object.
fn ruling_for_thing(holder: &Principal, op: &Op) -> Option<Result<(), Error>> {
    let takes_items = matches!(op, Op::Transfer(_)) || op.supply().is_some_and(Supply::has_items);
    Some(match op {
        Op::Pack(_) => Ok(()),
        Op::Delete => allow(false, "a thing is its owner's, and cannot be deleted; pack it"),
        // Its owner checks that this only gives up a start.
        Op::SetScript { init: true, .. } if holder.role == Role::Operator => Ok(()),
        _ if matches!(op, Op::SetScript { .. }) || matches!(op, Op::Mend(mend) if mend.removes_script) => {
            allow(false, "a thing's script is the one that its item names")
        }
        _ if takes_items && holder.role != Role::Operator => {
            allow(false, "only a thing's script or an operator moves its items")
        }
        _ if holder.role == Role::Game => {
            let Write { set, add, .. } = write_in(op)?;
            let is_kept_out = |it: &Packed| it.has_private_field() || it.fields().any(|(field, _)| field == SAVED);
            allow(
                !is_kept_out(set) && !is_kept_out(add),
                "a game server writes a thing's public fields, apart from `saved`",
            )
        }
        _ => return None,
    })
}

/// The checks that need the object's creator.
pub fn check_object(caller: &Caller, id: &str, op: &Op, creator: &str) -> Result<(), Error> {
    if let (Caller::Script { .. }, Op::Event { avatar: Some(_), .. }) = (caller, op) {
        check_avatar(id, creator)?;
    }
    match (caller, op) {
        (Caller::Script { sender, .. }, Op::Write(_)) => {
            allow(sender.creator == creator, "a script can only write objects of its own creator")
        }
        // The sender may have been an earlier object with this id.
        (Caller::Script { sender, .. }, Op::Event { name, .. }) if name.starts_with('_') => {
            allow(sender.creator == creator, "only the object itself can raise a `_` handler")
        }
        (Caller::Client(holder, _), _)
            if !matches!(op, Op::Event { .. })
                && is_thing(id)
                && let Some(ruling) = ruling_for_thing(holder, op) =>
        {
            ruling
        }
        (_, Op::Place(_) | Op::Stay) => check_avatar(id, creator),
        (_, Op::Store(read)) if !is_private(read.0.as_bytes()) => Ok(()),
        (Caller::Script { .. }, _) | (_, Op::Get { .. } | Op::Stores | Op::TakenKeys(_)) => Ok(()),
        (Caller::Client(Principal { role: Role::Game, .. }, _), Op::Event { .. } | Op::Withdraw { .. }) => Ok(()),
        (Caller::Client(Principal { role: Role::Game, .. }, _), _) if let Some(write) = write_in(op) => {
            let is_private = write.set.has_private_field() || write.add.has_private_field();
            allow(
                is_bare(id) && creator == OPERATOR && !is_private,
                "a game server can only write avatars' public fields, and discard their goods",
            )
        }
        (Caller::Client(holder, _), _) => {
            allow(holder.controls(creator), "only the object's creator or an operator can do this")
        }
    }
}
