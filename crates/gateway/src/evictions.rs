//! Deletes a page of a creator's objects in a region, and keeps their items. The command `evict` and the console's route share it.
//!
//! Each page reads the region anew, so a change whose answer was lost is never made twice, and a run that stopped can be repeated.
//! Only a first page that finds none of the creator's objects shows that the region is clear.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use futures_util::{StreamExt, stream};
use lanternfall_model::archive::{self, Ask};
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_model::mending::{Guard, Guarded};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{ObjectView, Op, Outcome, Reply, Transfer};
use lanternfall_model::things::is_thing;
use lanternfall_model::{Code, Error, Format, Items, Name, Role, check_id, check_name, is_bare, region_of};
use serde::Deserialize;
use serde_json::{Value, json};

const AT_ONCE: usize = 64;

/// `ask` makes a request of an object, with an operator's rights.
pub struct Eviction<A> {
    pub region: Name,
    pub creator: Name,
    /// The object that gets the items.
    pub to: Name,
    pub ask: A,
}

#[derive(Default)]
pub struct EvictedPage {
    pub found: usize,
    pub evicted: usize,
    /// Why one of the others was not evicted.
    pub failure: Option<Error>,
    /// Where the next page begins, if there may be one.
    pub next: Option<Name>,
}

impl<A: Fn(Name, Op) -> F, F: Future<Output = Outcome>> Eviction<A> {
    pub async fn check(&self, format: Format) -> Result<(), Error> {
        let Eviction { region, creator, to, .. } = self;
        check_bare("region", region).and(check_name("creator", creator)).and(check_id(to))?;
        lanternfall_world::check_guards("evict", format)?;
        let absent = || Code::NotFound.because(format!("there is no object {to} to take the items"));
        let keeper = self.view(to).await?.ok_or_else(absent)?;
        if keeper.creator == *creator && region_of(to) == region.as_str() && !is_bare(to) && !is_thing(to) {
            return Err(Code::Invalid.because(format!("{to} would be evicted too; name another object for the items")));
        }
        Ok(())
    }

    pub async fn page(&self, after: Name) -> Result<EvictedPage, Error> {
        let list = Ask::Tenants { creator: self.creator.clone(), after }.into_op();
        let Some(archive::Answer::Lives(lives)) = archive::Answer::of((self.ask)(self.region.clone(), list).await?)
        else {
            return Err(unexpected());
        };
        let next = lives.get(LIST_PAGE - 1).map(|(id, _)| id.clone());
        let mut page = EvictedPage { found: lives.len(), next, ..EvictedPage::default() };
        let mut outcomes = stream::iter(lives).map(|(id, life)| self.evict(id, life)).buffer_unordered(AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(was_there) => page.evicted += usize::from(was_there),
                Err(error) => page.failure = Some(error),
            }
        }
        Ok(page)
    }

    async fn view(&self, id: &Name) -> Result<Option<Box<ObjectView>>, Error> {
        match (self.ask)(id.clone(), Op::Get { items: true }).await {
            Ok(Reply::Object(view)) => Ok(Some(view)),
            Err(error) if error.code == Code::NotFound => Ok(None),
            other => other.and(Err(unexpected())),
        }
    }

    /// A delete fails while its object holds anything, so no item is lost.
    async fn evict(&self, id: Name, life: u32) -> Result<bool, Error> {
        let Some(view) = self.view(&id).await? else { return Ok(false) };
        let guard = Guard { life, state_version: None };
        if !view.items.is_empty() {
            let transfer = Transfer { to: self.to.clone(), give: view.items.counts(), take: Items::NONE };
            (self.ask)(id.clone(), guard.around(Guarded::Transfer(transfer))).await?;
        }
        (self.ask)(id, guard.around(Guarded::Delete)).await.map(|_| true)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    creator: Name,
    to: Name,
}

/// Safe to repeat.
pub(crate) async fn first_page(caller: Caller, Path(region): Path<Name>, body: Body) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "evict")?;
    let (Order { creator, to }, caller) = (caller.json(body).await?, &caller);
    let eviction = Eviction { region, creator, to, ask: |id: Name, op| async move { caller.read(&id, op).await } };
    eviction.check(caller.gateway.map().await?.format).await?;
    let EvictedPage { found, evicted, failure, .. } = eviction.page(Name::default()).await?;
    Ok(Json(json!({ "found": found, "evicted": evicted, "reason": failure.map(|error| error.message) })))
}
