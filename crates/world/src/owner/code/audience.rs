//! A home's end of the streams of deploys: which shards use which of its scripts. `following` is the other end.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::code::following::renewal_interval;
use crate::{CodeMessage, DeployStream, Deploys, FollowDeploys, Occasion};
use lanternfall_model::{Micros, Name, NodeId, SCRIPT_PREFIX, Set, ShardId, slot_of};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// A stream is dropped once it has missed this many renewals.
const RENEWALS_MISSED: u64 = 4;

struct User {
    node: NodeId,
    stream: DeployStream,
    questions: u64,
    messages_sent: u64,
    last_heard: Micros,
    /// Of the scripts' ids. Two that collide cost only a needless message.
    digests: Set<u32>,
}

#[derive(Default)]
pub struct Audience {
    users: BTreeMap<ShardId, User>,
    /// The scripts that have changed, and that the users have not been told of.
    deployed: Vec<Name>,
}

fn digest(id: &Name) -> u32 {
    xxh3_64(id.as_bytes()) as u32
}

impl User {
    fn send(&mut self, occasion: Occasion, scripts: Vec<(Name, u64)>, cx: &mut Context) {
        let deploys = Deploys { stream: self.stream, number: Some(self.messages_sent), occasion, scripts };
        cx.link.send(self.node, CodeMessage::Deploys(deploys).into());
        self.messages_sent += 1;
    }
}

impl Audience {
    /// An entry that changes these objects is saved.
    #[inline]
    pub fn note_saved(&mut self, changed: &[Name]) {
        self.deployed.extend(changed.iter().filter(|id| id.starts_with(SCRIPT_PREFIX)).cloned());
    }

    pub fn has_news(&self) -> bool {
        !self.deployed.is_empty()
    }

    pub fn expire(&mut self, cx: &Context) {
        let life = RENEWALS_MISSED * renewal_interval(cx);
        self.users.retain(|_, user| cx.link.now < user.last_heard + life);
    }
}

impl Owner {
    fn saved_version(&self, id: &Name) -> u64 {
        self.books.saved_view(id).object.map_or(0, |contents| contents.version)
    }

    pub fn handle_follow_deploys(&mut self, from: NodeId, question: FollowDeploys, cx: &mut Context) {
        let FollowDeploys { stream, number, mut scripts } = question;
        let count = scripts.len();
        scripts.retain(|(id, _)| id.starts_with(SCRIPT_PREFIX) && self.books.has_slot(slot_of(id)));
        let occasion = if scripts.len() == count { Occasion::Answer } else { Occasion::PartialAnswer };
        let newer = |(id, held): &(Name, u64)| Some((id.clone(), Some(self.saved_version(id)).filter(|it| it > held)?));
        let changed = scripts.iter().filter_map(newer).collect();

        let users = &mut self.code.audience.users;
        if number == 0 && users.get(&stream.user).is_none_or(|user| user.stream.round < stream.round) {
            let digests = Set::default();
            users.insert(
                stream.user,
                User { node: from, stream, questions: 0, messages_sent: 0, last_heard: 0, digests },
            );
        }
        match users.get_mut(&stream.user).filter(|user| user.stream == stream && number <= user.questions) {
            Some(user) if number == user.questions => {
                user.questions += 1;
                user.last_heard = cx.link.now;
                user.digests.extend(scripts.iter().map(|(id, _)| digest(id)));
                user.send(occasion, changed, cx);
            }
            // A late copy of a question that has had its answer.
            Some(_) => {}
            None => cx
                .link
                .send(from, CodeMessage::Deploys(Deploys { stream, number: None, occasion, scripts: changed }).into()),
        }
    }

    pub(in crate::owner) fn announce_deploys(&mut self, cx: &mut Context) {
        let ids = std::mem::take(&mut self.code.audience.deployed);
        let deployed = Vec::from_iter(ids.into_iter().map(|id| (digest(&id), self.saved_version(&id), id)));
        for user in self.code.audience.users.values_mut() {
            let used = deployed.iter().filter(|(digest, ..)| user.digests.contains(digest));
            let scripts = Vec::from_iter(used.map(|(_, version, id)| (id.clone(), *version)));
            if !scripts.is_empty() {
                user.send(Occasion::Deploy, scripts, cx);
            }
        }
    }
}
