//! What the squares' listeners, askers, feed and streams have had, once the world is at rest.
//!
//! - A listener hears cries in order and at most once. It hears every cry that was asked for after its listen was
//!   acknowledged, or has a gap in that cry's place.
//! - Every question gets one reply, which has the result if the answer stands, unless it is a timeout.
//! - The feed has every cry once, in order, under numbers with no gap. Those given after a restore leap ahead once.
//! - A stream spawns an object before it shows it, ends with the region and its avatars as they are, and from each
//!   `Synced` has every cry until a `Missed`.
//! - Whispers reach only the streams of their avatar's region, and no creator's. They come in order and at most once, and
//!   all that were asked for since a stream was last synced.
//! - On the healed world, every listener and stream gets one more cry, with no gap.

use super::{Verdict, progress};
use crate::cluster::{ClientIndex, Cluster};
use crate::workload::Plan;
use crate::workload::square::Squares;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::messages::feed_id;
use lanternfall_model::protocol::{ObjectView, Op, Reply};
use lanternfall_model::{Error, Name, OPERATOR, Packed, Role, SECOND, limits, region_of};
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Record {
    cried: u64,
    heard: Vec<Heard>,
    asked: Vec<String>,
    answered: Vec<String>,
    replies: Vec<Replied>,
}

/// With no number, it is a gap.
#[derive(Deserialize)]
struct Heard {
    crier: Name,
    n: Option<u64>,
}

#[derive(Debug, Deserialize)]
struct Replied {
    tag: String,
    of: Name,
    result: Option<String>,
    code: Option<String>,
}

type Records = BTreeMap<Name, Record>;

fn failed(error: Error) -> String {
    format!("on a healed world, a square's request failed with {error}")
}

fn number_in(value: &Packed, field: &str) -> u64 {
    value.to_json()[field].as_u64().unwrap_or(0)
}

/// A restored world has had none of the requests, and has no streams.
pub fn check(squares: &Squares, cluster: &mut Cluster, plan: &Plan, is_restored: bool) -> Verdict {
    if squares.ids.is_empty() {
        return Ok(());
    }
    // Listeners' shards ask again within this time.
    cluster.run_for(3 * SECOND);
    for is_last in [false, true] {
        progress::await_rest(cluster, plan)?;
        let records = read_records(squares, cluster)?;
        for (id, crier) in squares.ids.iter().flat_map(|id| squares.criers().iter().map(move |crier| (id, crier))) {
            let heard = Vec::from_iter(records[id].heard.iter().filter(|it| it.crier == *crier).map(|it| it.n));
            let cried = records[crier].cried;
            let first = first_owed(squares, cluster, (id, crier), is_restored);
            check_heard(&heard, first.map(|first| first.min(cried + u64::from(!is_last))), cried, is_last)
                .map_err(|fault| format!("{id} {fault}: of the {cried} cries of {crier} it has {heard:?}"))?;
        }
        check_replies(&records)?;
        // Only the last round is sure to have had a cry since the restore.
        check_feed(squares, cluster, &records, usize::from(is_restored && is_last)..=usize::from(is_restored))?;
        for &client in squares.followers.iter().filter(|_| !is_restored) {
            for (tag, crier) in (0..).zip(squares.criers()) {
                check_stream(squares, cluster, (client, tag), crier)
                    .and_then(|()| check_whispers(squares, cluster, (client, tag)))
                    .map_err(|fault| format!("client {client}'s stream of {} {fault}", region_of(crier)))?;
            }
        }
        for crier in squares.criers().iter().filter(|_| !is_last) {
            progress::await_room_in_logs(cluster)?;
            cluster.event(crier, "cry", json!({ "how": "at once" })).map_err(failed)?;
            cluster.run_for(SECOND / 2);
        }
    }
    Ok(())
}

/// Deletes the squares' objects, and so ends their listens.
pub fn clear(squares: &Squares, cluster: &mut Cluster) -> Verdict {
    squares.ids.iter().try_for_each(|id| {
        progress::await_room_in_logs(cluster)?;
        cluster.call(id, Op::Delete).map(drop).map_err(failed)
    })
}

fn read_records(squares: &Squares, cluster: &mut Cluster) -> Result<Records, String> {
    let read = |id: &Name| {
        let state = cluster.get(id).map_err(failed)?.state.to_json();
        Ok((id.clone(), serde_json::from_value(state).map_err(|error| format!("{id} has an odd record: {error}"))?))
    };
    squares.ids.iter().map(read).collect()
}

/// The first cry that the listener must have had, if it is known to listen at all.
fn first_owed(squares: &Squares, cluster: &Cluster, (id, crier): (&Name, &Name), is_restored: bool) -> Option<u64> {
    let sent = Some(squares.sent.borrow()).filter(|_| !is_restored)?;
    let answered = sent.iter().filter_map(|sent| match &cluster.requests[sent.request] {
        request if let Some(Ok(Reply::Result { result, .. })) = &request.outcome => Some((sent, request, result)),
        _ => None,
    });
    let listens =
        answered.clone().filter(|(sent, it, _)| (sent.handler, &it.object, &sent.other) == ("listen", id, crier));
    let since = listens.map(|(_, request, _)| request.answered_at).min()?;
    let cries = answered.filter(|(sent, it, _)| (sent.handler, &it.object) == ("cry", crier) && it.sent_at > since);
    Some(cries.filter_map(|(.., result)| result.to_json().as_u64()).min().unwrap_or(u64::MAX))
}

fn check_heard(heard: &[Option<u64>], first_owed: Option<u64>, cried: u64, is_last: bool) -> Verdict {
    // The latest cry that may come next, if there is a bound.
    let (mut owed, mut last) = (first_owed, 0);
    for number in heard {
        if let Some(number) = *number {
            require!(last < number && number <= cried, "heard cry {number} twice, out of order or unsaved");
            require!(owed.is_none_or(|owed| number <= owed), "was not told of a gap before cry {number}");
            last = number;
        }
        owed = number.map(|number| number + 1);
    }
    require!(owed.is_none_or(|owed| owed > cried), "was not told of a gap at the end");
    let listens = first_owed.is_some() || !heard.is_empty();
    require!(!is_last || !listens || heard.last() == Some(&Some(cried)), "does not hear on a healed world");
    Ok(())
}

fn check_replies(records: &Records) -> Verdict {
    for (id, Record { asked, replies, .. }) in records {
        let is_replied_once = |tag: &String| replies.iter().filter(|reply| reply.tag == *tag).count() == 1;
        require!(
            asked.len() == replies.len() && asked.iter().all(is_replied_once),
            "{id} asked {asked:?}, and has {replies:?}"
        );
        for reply in replies {
            let answers = records[&reply.of].answered.iter().filter(|tag| **tag == reply.tag).count();
            let is_right = match reply.code.as_deref() {
                None => answers == 1 && reply.result.as_ref() == Some(&reply.tag),
                Some(code) => answers <= usize::from(code == "timeout") && reply.result.is_none(),
            };
            require!(is_right, "{id} has {reply:?}, which was answered {answers} times");
        }
    }
    Ok(())
}

fn check_feed(squares: &Squares, cluster: &mut Cluster, records: &Records, leaps: RangeInclusive<usize>) -> Verdict {
    let read = Op::Feed { after: Some(0), limit: limits::LIST_PAGE as u32 };
    let Reply::Feed(page) = cluster.call(&feed_id(OPERATOR), read).map_err(failed)? else {
        return Err("a read of the feed got no page".into());
    };
    let numbers = Vec::from_iter([0].into_iter().chain(page.entries.iter().map(|entry| entry.number)));
    let gaps = Vec::from_iter(numbers.windows(2).filter(|pair| pair[1] != pair[0] + 1));
    let are_leaps = leaps.contains(&gaps.len()) && gaps.iter().all(|pair| pair[1] > pair[0] + u64::from(u32::MAX));
    require!(are_leaps && numbers.last() == Some(&page.last), "the feed's numbers are {numbers:?}");
    for crier in squares.criers() {
        let kept = page.entries.iter().filter(|entry| entry.id == *crier).map(|entry| number_in(&entry.data, "n"));
        let (kept, cried) = (Vec::from_iter(kept), records[crier].cried);
        require!(kept.iter().copied().eq(1..=cried), "of the {cried} cries of {crier}, the feed has {kept:?}");
    }
    Ok(())
}

/// What a stream's reader knows.
#[derive(Default)]
struct Reader {
    objects: BTreeMap<Name, ObjectView>,
    last_cry: u64,
    /// The latest cry that may come next, while the stream is synced.
    owed: Option<u64>,
}

impl Reader {
    fn read(&mut self, update: &RegionUpdate, crier: &Name) -> Verdict {
        match update {
            RegionUpdate::Spawn(view) => {
                let old = self.objects.insert(view.id.clone(), (**view).clone());
                require!(old.is_none(), "spawns {} twice", view.id);
            }
            RegionUpdate::View(view) => {
                let old = self.objects.insert(view.id.clone(), (**view).clone());
                let is_same_spark = |old: &ObjectView| number_in(&old.state, "ms") == number_in(&view.state, "ms");
                require!(
                    old.is_some_and(|old| old.version < view.version && is_same_spark(&old)),
                    "has {view:?} out of turn"
                );
            }
            RegionUpdate::Delete { id } => {
                let old = self.objects.remove(id);
                require!(old.is_some() && id != crier, "deletes {id} wrongly");
            }
            RegionUpdate::Emit(emit) if emit.name == "news" => {
                let number = number_in(&emit.data, "n");
                let shown = self.objects.get(crier).map_or(0, |view| number_in(&view.state, "cried"));
                require!(
                    self.last_cry < number && number <= shown,
                    "has cry {number} twice, out of order or before its view"
                );
                require!(self.owed.is_none_or(|owed| number <= owed), "has an untold gap before cry {number}");
                (self.last_cry, self.owed) = (number, self.owed.map(|owed| owed.max(number + 1)));
            }
            RegionUpdate::Synced { region } if region == region_of(crier) => {
                let view = self.objects.get(crier).ok_or("is synced without its crier")?;
                self.owed = Some(number_in(&view.state, "cried") + 1);
            }
            RegionUpdate::Missed { region } if region == region_of(crier) => self.owed = None,
            _ => {}
        }
        Ok(())
    }
}

fn check_stream(
    squares: &Squares,
    cluster: &mut Cluster,
    (client, own_tag): (ClientIndex, u64),
    crier: &Name,
) -> Verdict {
    let mut reader = Reader::default();
    for (_, event) in cluster.followed(client) {
        match event {
            Event::Region { tag, update: Ok(update) } if *tag == own_tag => reader.read(update, crier)?,
            Event::Region { update: Err(error), .. } => return Err(format!("ends with {error}")),
            _ => {}
        }
    }
    let list = Op::List { after: Name::default(), limit: limits::LIST_PAGE as u32 };
    let Reply::Ids(mut ids) = cluster.call(region_of(crier), list).map_err(failed)? else {
        return Err("cannot be compared with a listing".into());
    };
    for belongings in [std::slice::from_ref(&squares.guest), &squares.rover] {
        let stay = cluster.call(&belongings[0], Op::Stay).map_err(failed)?;
        let is_there = matches!(stay, Reply::Stay(Some(stay)) if stay.region == region_of(crier));
        if is_there && cluster.holder(client).role != Role::Creator {
            ids.extend_from_slice(belongings);
        }
    }
    ids.sort();
    let objects = ids.iter().map(|id| cluster.get(id)).collect::<Result<Vec<_>, _>>().map_err(failed)?;
    let brief = |view: &ObjectView| (view.id.clone(), view.version, view.state.clone());
    let (shown, there) =
        (Vec::from_iter(reader.objects.values().map(brief)), Vec::from_iter(objects.iter().map(brief)));
    require!(shown == there, "ends with {shown:?}, and the region has {there:?}");
    let cried = number_in(&reader.objects[crier].state, "cried");
    require!(reader.owed == Some(cried + 1), "ends unsynced, or before cry {cried}");
    Ok(())
}

fn check_whispers(squares: &Squares, cluster: &Cluster, (client, own_tag): (ClientIndex, u64)) -> Verdict {
    let may_hear = own_tag == 0 && cluster.holder(client).role != Role::Creator;
    let (mut heard, mut synced_at) = (BTreeMap::<&Name, Vec<u64>>::new(), 0);
    for (at, event) in cluster.followed(client) {
        let Event::Region { tag, update: Ok(update) } = event else { continue };
        match update {
            _ if *tag != own_tag => {}
            RegionUpdate::Synced { region } if *region != squares.guest => synced_at = *at,
            RegionUpdate::Emit(emit) if emit.name == "psst" => {
                require!(may_hear && emit.to.as_ref() == Some(&squares.guest), "overhears {emit:?}");
                heard.entry(&emit.id).or_default().push(number_in(&emit.data, "n"));
            }
            _ => {}
        }
    }
    require!(heard.values().all(|numbers| numbers.is_sorted_by(|a, b| a < b)), "has the whispers {heard:?}");
    for sent in squares.sent.borrow().iter().filter(|sent| may_hear && sent.handler == "whisper") {
        let request = &cluster.requests[sent.request];
        if let Some(Ok(Reply::Result { result, .. })) = &request.outcome {
            let is_heard = heard.get(&request.object).is_some_and(|all| all.iter().any(|n| result.to_json() == *n));
            require!(is_heard || request.sent_at < synced_at, "lacks the whisper of {request:?}");
        }
    }
    Ok(())
}
