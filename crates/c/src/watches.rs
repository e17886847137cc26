//! The three kinds of watch, as streams of lines. They start on the library's thread, and the polling thread reads them.

use crate::lines::Tagged;
use crate::outbox::Lines;
use crate::requests::Routed;
use crate::worker::Started;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use lanternfall_api::watch::{Form, Narrator, check_watch};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Name};

fn narrator(routed: &Routed) -> Result<Narrator<Tagged>, Error> {
    Ok(Narrator::new(Tagged(routed.tag), routed.client.holder().clone(), &routed.parts.query()?))
}

fn follow(routed: &Routed, ids: &[Name]) -> Result<Lines, Error> {
    check_watch(routed.client.holder(), ids)?;
    let (mut narrator, following) = (narrator(routed)?, routed.client.follow(&ids[0]));
    ids[1..].iter().for_each(|id| following.add(id));
    let updates = stream::unfold(following, async |mut following| Some((following.next().await, following)));
    Ok(updates.map_ok(move |update| narrator.of_object(update)).boxed())
}

pub fn objects(routed: &Routed, ids: &[Name]) -> Result<Started, Error> {
    follow(routed, ids).map(Started::Watch)
}

/// Fails if the object does not exist, or if its owner does not answer by the deadline.
pub fn object(routed: Routed) -> Result<Started, Error> {
    let id = routed.parts.id()?;
    let lines = follow(&routed, &[id.into()])?;
    let found = routed.client.request(routed.call(id, Op::Get { items: false }));
    Ok(Started::Watch(stream::once(async { found.await.map(|_| lines) }).try_flatten().boxed()))
}

/// Fails if the region's owner has said nothing by the deadline.
pub fn region(routed: Routed) -> Result<Started, Error> {
    let (region, mut narrator) = (routed.parts.region()?, narrator(&routed)?);
    let updates = routed.parts.query::<Form>()?.follow_region(routed.client, region, None, None)?;
    let updates = stream::unfold(updates, async |mut updates| {
        Some((updates.next_news().await.map(|update| (update, updates.life())), updates))
    });
    let lines = updates.map_ok(move |(update, life)| narrator.of_region(update, life)).boxed();
    let silence = Code::Refused.because(format!("the owner of {region} could not be reached"));
    let first = tokio::time::timeout(routed.timeout(), lines.into_future());
    let begun = async { first.await.map(|(first, rest)| stream::iter(first).chain(rest)).map_err(|_| silence) };
    Ok(Started::Watch(stream::once(begun).try_flatten().boxed()))
}
