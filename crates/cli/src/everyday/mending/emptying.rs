//! Removes all that one player has in the running world.

use super::erased;
use super::live::{Live, Stores, World, entries_to, in_writes, patch_to, persistently};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_model::mending::{Guard, Guarded, Mend};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Create, Op, RecentTransfers, Reply, Supply, Write};
use lanternfall_model::things::{Packing, is_thing, owner_of};
use lanternfall_model::{ATTACHMENT_MARK, Code, Error, Items, Name, OPERATOR, Set, format_name};
use std::time::{Duration, Instant};

pub const AT_ONCE: usize = 32;
/// For a write that a handler may be keeping out.
const BRIEF_MS: u32 = 2_000;
/// A delete ends a handler that has kept it out for a minute.
const DELETE_PATIENCE: Duration = Duration::from_secs(150);

/// One life of an avatar. If another player takes the name meanwhile, the erasure fails and leaves that one alone.
pub struct Player<'a> {
    world: World<'a>,
    avatar: &'a Name,
    /// None if there was no avatar.
    pub life: Option<u32>,
    pub was_erased: bool,
}

fn is_empty(Live { view, stores, .. }: &Live) -> bool {
    view.state == erased::mark() && view.items.is_empty() && view.script.is_none() && stores.is_empty()
}

/// Unlike that of `Live`, it lets a change through while a start is unfinished.
fn guard_of(live: &Live) -> Guard {
    Guard { life: live.standing.life, state_version: None }
}

impl<'a> Player<'a> {
    pub async fn find(world: World<'a>, avatar: &'a Name) -> Result<Player<'a>, Error> {
        let live = persistently(async || world.read(avatar).await).await?;
        if let Some(Live { view, .. }) = live.as_ref().filter(|live| live.view.creator != OPERATOR) {
            return Err(Code::Invalid.because(format!("{avatar} is an object of {}, and no avatar", view.creator)));
        }
        let was_erased = live.as_ref().is_some_and(|live| erased::is_marked(&live.view));
        Ok(Player { world, avatar, life: live.map(|live| live.standing.life), was_erased })
    }

    /// Logs the avatar out and empties it, so that it can place nothing more. Returns its version.
    pub async fn stop(&self) -> Result<u64, Error> {
        let stopped = persistently(async || {
            let live = self.read().await?;
            self.world.ask(self.avatar, Op::Place(Box::new(Placing::LOGOUT))).await?;
            if live.view.script.is_some() {
                self.world.mend(self.avatar, guard_of(&live), Mend { removes_script: true, ..Mend::default() }).await?;
            }
            Ok(())
        });
        match stopped.await {
            Ok(()) => persistently(async || self.clear().await).await,
            // A handler that does not end keeps the script there, and may keep writes out, until `finish` deletes the avatar.
            Err(error) if error.code == Code::Conflict => {
                _ = Player { world: World { timeout_ms: BRIEF_MS, ..self.world }, ..*self }.clear().await;
                persistently(async || self.burn().await).await.map(|live| live.view.version)
            }
            Err(error) => Err(error),
        }
    }

    /// Packs these things, and deletes the attachments. Returns the avatar's version and life, from a reading that finds it empty.
    pub async fn finish(&self, things: &[Name]) -> Result<(u64, u32), Error> {
        let (world, avatar) = (self.world, self.avatar);
        let placed = stream::iter(things).map(Ok);
        placed.try_for_each_concurrent(AT_ONCE, |id| persistently(async move || pack(world, id).await)).await?;
        let began = Instant::now();
        let attempt = async || {
            if delete_attachments(world, avatar).await? {
                return Err(Error::conflict_at(avatar, "keeps getting new attachments"));
            }
            // Its things and attachments may have sent it something.
            let live = self.burn().await?;
            while live.view.script.is_some() {
                // A delete ends the handlers. Both requests leave at once, so that the name is free for the shortest time.
                let delete = world.ask(avatar, guard_of(&live).around(Guarded::Delete));
                let (asked, (deleted, made)) = (Instant::now(), tokio::join!(delete, self.make()));
                let has_waited = asked.elapsed().as_millis() >= (world.timeout_ms / 3).into();
                if deleted.is_ok() || !has_waited || began.elapsed() > DELETE_PATIENCE {
                    deleted.and(made)?;
                    break;
                }
            }
            self.clear().await?;
            clear_failures(world, avatar).await?;
            let live = self.read().await?;
            if is_empty(&live) {
                Ok((live.view.version, live.standing.life))
            } else {
                Err(Error::conflict_at(avatar, "keeps changing"))
            }
        };
        persistently(attempt).await
    }

    /// Returns the avatar as it was before.
    async fn burn(&self) -> Result<Live, Error> {
        let live = self.read().await?;
        if !live.view.items.is_empty() {
            let mend =
                Mend { supply: Supply { burn: live.view.items.counts(), ..Supply::default() }, ..Mend::default() };
            self.world.mend(self.avatar, guard_of(&live), mend).await.map_err(|it| as_conflict(self.avatar, it))?;
        }
        Ok(live)
    }

    async fn make(&self) -> Result<(), Error> {
        let create = Create { state: erased::mark(), creator: Some(OPERATOR.into()), ..Create::default() };
        self.world.ask(self.avatar, Op::Create(Box::new(create))).await.map(drop)
    }

    /// Makes an empty avatar if there is none.
    async fn read(&self) -> Result<Live, Error> {
        let mut live = self.world.read(self.avatar).await?;
        if live.is_none() {
            self.make().await?;
            live = self.world.read(self.avatar).await?;
        }
        let live = live.ok_or_else(|| Error::conflict_at(self.avatar, "has just been deleted"))?;
        let is_emptied = live.view.creator == OPERATOR && erased::is_marked(&live.view);
        if Some(live.standing.life) != self.life && !is_emptied {
            return Err(Code::Denied
                .because(format!("{} has been made anew meanwhile, perhaps for another player", self.avatar)));
        }
        Ok(live)
    }

    /// Removes its fields, stores and items. Returns its version.
    async fn clear(&self) -> Result<u64, Error> {
        let live = self.read().await?;
        let write = Write { set: patch_to(&live.view.state, &erased::mark()), ..Write::default() };
        let supply = Supply { write, mint: Items::NONE, burn: live.view.items.counts() };
        let mend = Mend { supply, entries: entries_to(&live.stores, &Stores::new()), ..Mend::default() };
        let mut version = live.view.version;
        for mend in in_writes(mend) {
            version =
                self.world.mend(self.avatar, guard_of(&live), mend).await.map_err(|it| as_conflict(self.avatar, it))?;
        }
        Ok(version)
    }
}

/// Its script has moved some items since they were counted, so another try may succeed.
fn as_conflict(id: &Name, error: Error) -> Error {
    if error.code == Code::Insufficient { Error::conflict_at(id, "keeps trading") } else { error }
}

/// The things that the avatar's recent transfers name, and whether those go back to `since_ms`.
pub async fn placed_since(world: World<'_>, avatar: &Name, since_ms: u64) -> Result<(Set<Name>, bool), Error> {
    let reply = world.ask(avatar, RecentTransfers::request(LIST_PAGE as u32, false)).await?;
    let Reply::RecentTransfers(recent) = reply else { return Err(crate::everyday::backup::unexpected()) };
    let oldest = recent.transfers.last().filter(|_| recent.transfers.len() == LIST_PAGE);
    let is_all = oldest.map_or(recent.since_ms, |oldest| oldest.unix_ms) <= since_ms;
    let parties = recent.transfers.into_iter().map(|transfer| transfer.with);
    Ok((parties.filter(|id| owner_of(id) == Some(avatar)).collect(), is_all))
}

async fn pack(world: World<'_>, id: &Name) -> Result<(), Error> {
    match world.ask(id, Packing::request(None)).await {
        Err(error) if error.code != Code::NotFound => Err(error),
        _ => clear_failures(world, id).await,
    }
}

/// Also drops what waits for another try, since each would become a failure. It ends only once the list is empty.
async fn clear_failures(world: World<'_>, id: &Name) -> Result<(), Error> {
    loop {
        let list = match world.ask(id, Op::Failed(FailedOp::List)).await {
            Err(error) if error.code == Code::NotFound => return Ok(()),
            Ok(Reply::Failed(list)) => list,
            outcome => return outcome.and(Err(crate::everyday::backup::unexpected())),
        };
        if list.failed.is_empty() && list.waiting == 0 {
            return Ok(());
        }
        let mut cleared = world.ask(id, Op::Failed(FailedOp::Clear(None))).await?.count().unwrap_or(0);
        for delivery in &list.retrying {
            match world.ask(id, Op::Failed(FailedOp::Clear(Some(delivery.number)))).await {
                Err(error) if error.code == Code::NotFound => {}
                outcome => cleared += outcome.map(|_| 1)?,
            }
        }
        if cleared == 0 {
            return Err(Error::conflict_at(id, "still has deliveries that wait"));
        }
    }
}

/// Says whether it has found any, since those may have spawned others.
async fn delete_attachments(world: World<'_>, avatar: &Name) -> Result<bool, Error> {
    let (prefix, mut has_found) = (format_name!("{avatar}{ATTACHMENT_MARK}"), false);
    // The bare prefix is an attachment's id too.
    let mut after = Name::from(&prefix[..prefix.len() - 1]);
    loop {
        let page = world.ask(avatar, Op::List { after, limit: LIST_PAGE as u32 }).await?;
        let Reply::Ids(ids) = page else { return Err(crate::everyday::backup::unexpected()) };
        let attachments = Vec::from_iter(ids.iter().filter(|id| id.starts_with(prefix.as_str())));
        has_found |= !attachments.is_empty();
        stream::iter(attachments).map(Ok).try_for_each_concurrent(AT_ONCE, |id| delete(world, id)).await?;
        let has_more = |last: &&Name| ids.len() == LIST_PAGE && (**last < prefix || last.starts_with(prefix.as_str()));
        let Some(last) = ids.last().filter(has_more) else { return Ok(has_found) };
        after = last.clone();
    }
}

async fn delete(world: World<'_>, id: &Name) -> Result<(), Error> {
    if is_thing(id) {
        return pack(world, id).await;
    }
    let Some(view) = world.view(id).await? else { return Ok(()) };
    let burn = Op::Supply(Box::new(Supply { burn: view.items.counts(), ..Supply::default() }));
    for op in (!view.items.is_empty()).then_some(burn).into_iter().chain([Op::Delete]) {
        match world.ask(id, op).await {
            Err(error) if error.code == Code::NotFound => break,
            outcome => drop(outcome.map_err(|error| as_conflict(id, error))?),
        }
    }
    clear_failures(world, id).await
}
