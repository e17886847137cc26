//! A first use that a script's followers serve never gets older code than an answered deploy.

use crate::script_homes::{edition, kept_on};
use crate::world::{World, world, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Key, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Name, NodeId, OPERATOR, SECOND, ShardInfo, script_object_id};
use lanternfall_sim::cluster::{Address, Crash, Fate, RequestId, node_info};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// A script whose first edition is with the followers of node 3, and its object.
fn deployed(cluster: &mut Cluster) -> (String, Name) {
    let name = kept_on(cluster, 3, OPERATOR, 1).remove(0);
    cluster.deploy(&name, &edition(1)).unwrap();
    cluster.run_for(SECOND);
    let id = script_object_id(OPERATOR, &name);
    (name, id)
}

fn begin_second(cluster: &mut Cluster, client: usize, id: &Name, key: Option<&str>) -> RequestId {
    let call = Call::new(id.clone(), Op::Deploy { source: edition(2) }).timeout_ms(20_000);
    cluster.submit(client, key.into_iter().fold(call, |call, key| call.key(Key::Caller(key.into()))))
}

/// Once the request is answered, a first use by a new object must get the second edition, or nothing.
fn check_first_use(cluster: &mut Cluster, request: RequestId, id: &str, name: &str) {
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.outcome(request).is_some()));
    cluster.wait(request).unwrap();
    match cluster.create(id, Some(name), json!({}), &[]) {
        Ok(_) => assert_eq!(cluster.event(id, "which", json!(null)), Ok(json!(2))),
        Err(error) => assert!(matches!(error.code, Code::Refused | Code::Timeout), "{error}"),
    }
}

fn is_from_home(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Fetched { .. } | PeerMessage::Feed(_))
}

fn silence_home(cluster: &mut Cluster) {
    cluster.steer(|it| match is_from_home(it) || matches!(it, PeerMessage::ScriptCopies(_)) {
        true => Fate::Drop,
        false => Fate::Pass,
    });
}

/// The request must stay unanswered for as long as the followers get no copies. The home still answers no fetch afterwards.
fn end_silence(cluster: &mut Cluster, request: RequestId) {
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.outcome(request), None);
    cluster.steer(|it| if is_from_home(it) { Fate::Drop } else { Fate::Pass });
}

#[test]
fn a_deploy_that_is_resent_waits_for_the_followers() {
    let mut cluster = world();
    let (name, id) = deployed(&mut cluster);
    silence_home(&mut cluster);
    let deploy = begin_second(&mut cluster, 0, &id, None);
    cluster.run_for(200 * MS);
    cluster.links().into_iter().filter(|(_, ends)| ends.contains(&Address::Client(0))).for_each(|(link, _)| {
        cluster.break_link(link);
    });
    let user = cluster.id_on(1, "first");
    end_silence(&mut cluster, deploy);
    check_first_use(&mut cluster, deploy, &user, &name);
}

#[test]
fn so_does_one_that_is_repeated_under_its_key() {
    let mut cluster = world();
    let (name, id) = deployed(&mut cluster);
    silence_home(&mut cluster);
    begin_second(&mut cluster, 0, &id, Some("once"));
    cluster.run_for(200 * MS);
    let other = cluster.add_client(cluster.holder(0).clone(), false);
    let repeat = begin_second(&mut cluster, other, &id, Some("once"));
    let user = cluster.id_on(1, "first");
    end_silence(&mut cluster, repeat);
    check_first_use(&mut cluster, repeat, &user, &name);
}

/// A member leaves. It and the asker hear no more maps, and one that stays gets no more copies. The asker reaches only those two.
#[test]
fn a_member_that_has_not_heard_that_it_has_left_gives_no_old_code() {
    let mut cluster = world_of(Setup::new(9, 1));
    let (name, id) = deployed(&mut cluster);
    let members = cluster.map().shard_of(&id).members.clone();
    let (behind, leaver) = (members[2], members[3]);
    let is_apart = |shard: &&ShardInfo| !shard.members.contains(&leaver) && !shard.members.contains(&members[0]);
    let asker = cluster.map().shards.iter().rfind(is_apart).unwrap().members[0];
    let user = cluster.id_on(asker, "first");
    cluster.intercept(move |packet| {
        let is_to = |nodes: &[NodeId]| nodes.iter().any(|node| packet.to == Address::Node(*node));
        let is_lost = match packet.peer_message() {
            Some(PeerMessage::Bulletin(_)) => is_to(&[leaver, asker]),
            Some(PeerMessage::ScriptCopies(it)) => is_to(&[behind]) && !it.scripts.is_empty(),
            Some(PeerMessage::WantCopy(_)) => !is_to(&[leaver, behind]),
            message => message.is_some_and(|it| is_from_home(&it)) && is_to(&[asker]),
        };
        if is_lost { Fate::Drop } else { Fate::Pass }
    });
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(leaver)))).unwrap();
    let has_left = |cluster: &Cluster| !cluster.host(3).map().shard_of(&id).members.contains(&leaver);
    assert!(cluster.poll_until(60 * SECOND, has_left));
    let deploy = begin_second(&mut cluster, 0, &id, None);
    check_first_use(&mut cluster, deploy, &user, &name);
}

/// Two members leave, one after the other. They and the asker hear no more maps, and the third gets no more copies.
#[test]
fn nor_do_two_such_members_and_one_that_lags() {
    for (behind, hear_the_log) in [(1, true), (3, true), (1, false), (3, false)] {
        let mut cluster = world_of(Setup::new(13, 1));
        let (name, id) = deployed(&mut cluster);
        let members = cluster.map().shard_of(&id).members.clone();
        let behind = members[behind];
        let leavers = Vec::from_iter(members[1..].iter().copied().filter(|member| *member != behind));
        let is_apart = |shard: &&ShardInfo| members.iter().all(|member| !shard.members.contains(member));
        let asker = cluster.map().shards.iter().rfind(is_apart).unwrap().members[0];
        let (user, unaware) = (cluster.id_on(asker, "first"), [leavers[0], leavers[1], asker]);
        let steer = |cluster: &mut Cluster, cut_off: Vec<NodeId>| {
            let members = cluster.host(3).map().shard_of(&id).members.clone();
            cluster.intercept(move |packet| {
                let is_to = |nodes: &[NodeId]| nodes.iter().any(|node| packet.to == Address::Node(*node));
                let is_from = |nodes: &[NodeId]| nodes.iter().any(|node| packet.from == Address::Node(*node));
                let is_lost = match packet.peer_message() {
                    Some(PeerMessage::Bulletin(_)) => is_to(&unaware),
                    Some(PeerMessage::ScriptCopies(_)) if is_to(&cut_off) => true,
                    Some(PeerMessage::ScriptCopies(it)) => is_to(&[behind]) && !it.scripts.is_empty(),
                    Some(PeerMessage::Log(_)) => is_to(&cut_off) && is_from(&members),
                    message => message.is_some_and(|it| is_from_home(&it)) && is_to(&[asker]),
                };
                if is_lost { Fate::Drop } else { Fate::Pass }
            });
        };
        for (gone, leaver) in leavers.iter().enumerate() {
            steer(&mut cluster, if hear_the_log { vec![] } else { leavers[..=gone].to_vec() });
            cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(*leaver)))).unwrap();
            let has_left = |cluster: &Cluster| !cluster.host(3).map().shard_of(&id).members.contains(leaver);
            assert!(cluster.poll_until(60 * SECOND, has_left));
            cluster.run_for(SECOND);
        }
        let deploy = begin_second(&mut cluster, 0, &id, None);
        check_first_use(&mut cluster, deploy, &user, &name);
    }
}

/// The follower hears of no new map, and its log stops at the split. A deploy in the new half would not reach its copy.
#[test]
fn a_follower_whose_log_has_a_split_that_its_map_lacks_gives_no_code() {
    for joiners in [0, 10] {
        let mut cluster = world_of(Setup::new(9, 1));
        let (name, id) = deployed(&mut cluster);
        let (follower, user) = (cluster.map().shard_of(&id).members[3], cluster.id_on(1, "first"));
        let (hears_log, has_answered) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(false)));
        let (gate, witness) = (hears_log.clone(), has_answered.clone());
        cluster.intercept(move |packet| {
            let Some(message) = packet.peer_message() else { return Fate::Pass };
            if matches!(message, PeerMessage::EnrolledCopyAnswer { .. }) && packet.from == Address::Node(follower) {
                witness.set(true);
            }
            let is_heard = match message {
                PeerMessage::WantCopy(_) => true,
                PeerMessage::Log(_) if gate.get() => true,
                _ => packet.to != Address::Node(follower) && !is_from_home(&message),
            };
            if is_heard { Fate::Pass } else { Fate::Drop }
        });
        for joiner in 50..50 + joiners {
            cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(joiner)))));
        }
        let has_split = cluster.run_until(2 * SECOND, |it| it.host(follower).status().unwrap().groups.len() > 4);
        assert_eq!((cluster.host(follower).map().version, has_split), (1, joiners > 0));
        hears_log.set(false);
        drop(cluster.create(&user, Some(&name), json!({}), &[]));
        assert_eq!(has_answered.get(), !has_split);
    }
}

/// Each round changes a script while a fault strikes, and then uses it for the first time. Homes answer no fetch.
fn first_uses_under_faults(seed: u64) -> usize {
    let (mut cluster, mut rng) = (world_of(Setup { seed, ..Setup::new(5, 1) }), Rng::with_seed(seed));
    let (mut losses, mut served) = (rng.fork(), 0);
    cluster.steer(move |message| match message {
        PeerMessage::ScriptCopies(_) | PeerMessage::TookOver { .. } if losses.u8(..4) == 0 => Fate::Hold,
        message if is_from_home(message) => Fate::Drop,
        _ => Fate::Pass,
    });
    for round in 0..12 {
        let (name, answer) = (format!("flower{round}"), |cluster: &mut Cluster, id: &Name, op| {
            let request = cluster.submit(0, Call::new(id.clone(), op).timeout_ms(20_000));
            assert!(cluster.run_until(21 * SECOND, |cluster| cluster.outcome(request).is_some()));
        });
        let id = script_object_id(OPERATOR, &name);
        let (earlier, change, expected) = match rng.u8(..4) {
            0 => (vec![], Op::Deploy { source: edition(2) }, Ok(json!(2))),
            1 => (vec![1], Op::Deploy { source: edition(2) }, Ok(json!(2))),
            2 => (vec![2, 1], Op::Rollback, Ok(json!(2))),
            _ => (vec![1], Op::Delete, Err(Code::NotFound)),
        };
        earlier.into_iter().for_each(|number| answer(&mut cluster, &id, Op::Deploy { source: edition(number) }));
        if round == 4 && rng.bool() {
            cluster.join_five();
        }
        let victim = cluster.map().shard_of(&id).members[rng.usize(..2) * rng.usize(..4)];
        let change = cluster.submit(0, Call::new(id.clone(), change).timeout_ms(20_000));
        cluster.run_for(rng.u64(..30 * MS));
        match rng.u8(..4) {
            0 => cluster.pause(victim, rng.u64(1..SECOND)),
            fault => {
                cluster.crash(victim, Crash::PowerLoss);
                if fault == 1 {
                    cluster.host_mut(victim).empty_folder();
                }
                cluster.run_for(rng.u64(..500 * MS));
                cluster.start(victim);
            }
        }
        assert!(cluster.run_until(21 * SECOND, |cluster| cluster.outcome(change).is_some()));
        cluster.wait(change).unwrap();
        if rng.bool() {
            cluster.release_held();
        }
        let user = format!("user{}", rng.u32(..));
        let got =
            cluster.create(&user, Some(&name), json!({}), &[]).and_then(|_| cluster.event(&user, "which", json!(null)));
        let got = got.map_err(|error| error.code);
        if !matches!(got, Err(Code::Refused | Code::Timeout)) {
            assert_eq!(got, expected, "seed {seed}, round {round}");
            served += 1;
        }
        assert!(cluster.poll_until(120 * SECOND, Cluster::is_ready));
    }
    served
}

#[test]
fn first_uses_get_the_last_answered_change_through_faults_and_splits() {
    let served: usize = (0..3).map(first_uses_under_faults).sum();
    assert!(served >= 24, "only {served} of 36 were served");
}

#[test]
fn a_follower_that_has_restarted_takes_no_old_stream_again() {
    let mut cluster = world();
    let (name, id) = deployed(&mut cluster);
    let followers = Vec::from_iter(cluster.map().shard_of(&id).members.iter().copied().filter(|node| *node != 3));
    let (forgetful, behind) = (followers[0], followers[1]);
    let shard = cluster.map().shard_of(&id).id;
    let restart_with_copies = |cluster: &mut Cluster, fate: fn() -> Fate| {
        cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::ScriptCopies(_)) if packet.to == Address::Node(behind) => Fate::Drop,
            Some(PeerMessage::ScriptCopies(it)) if it.shard == shard && packet.to == Address::Node(forgetful) => fate(),
            Some(message) if is_from_home(&message) && packet.from == Address::Node(3) => Fate::Drop,
            _ => Fate::Pass,
        });
        cluster.crash(forgetful, Crash::Kill);
        cluster.start(forgetful);
        cluster.run_for(5 * SECOND);
    };
    restart_with_copies(&mut cluster, || Fate::PassAndHold);
    let old_stream = cluster.take_held();
    assert!(!old_stream.is_empty());
    cluster.deploy(&name, &edition(2)).unwrap();
    restart_with_copies(&mut cluster, || Fate::Drop);
    old_stream.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.run_for(100 * MS);
    let outsider = (1..=5).find(|node| *node != 3 && !followers.contains(node)).unwrap();
    let user = cluster.id_on(outsider, "first");
    cluster.intercept(move |packet| match packet.peer_message() {
        Some(PeerMessage::EnrolledCopyAnswer { .. }) if packet.from == Address::Node(followers[2]) => Fate::Drop,
        Some(PeerMessage::ScriptCopies(_)) => Fate::Drop,
        Some(message) if is_from_home(&message) => Fate::Drop,
        _ => Fate::Pass,
    });
    match cluster.create(&user, Some(&name), json!({}), &[]) {
        Ok(_) => assert_eq!(cluster.event(&user, "which", json!(null)), Ok(json!(2))),
        Err(error) => assert!(matches!(error.code, Code::Refused | Code::Timeout), "{error}"),
    }
}

#[test]
fn a_process_that_wakes_after_its_twin_vouches_for_no_old_copy() {
    for (has_caught_up, has_generation_counter) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = world_of(Setup { has_generation_counter, ..Setup::new(5, 1) });
        let (name, id) = deployed(&mut cluster);
        let followers = Vec::from_iter(cluster.map().shard_of(&id).members.iter().copied().filter(|node| *node != 3));
        let [woken, behind, third] = followers[..] else { unreachable!() };
        let outsider = (1..=5).find(|node| *node != 3 && !followers.contains(node)).unwrap();
        let user = cluster.id_on(outsider, "first");
        // The first process is left with the copies that it had, and may hear no more of the script's shard.
        let withhold = |cluster: &mut Cluster, deaf: Vec<NodeId>, hides_twin: bool| {
            cluster.intercept(move |packet| {
                let is_to_deaf = deaf.iter().any(|node| packet.to == Address::Node(*node));
                let is_from_aware = [3, third].iter().any(|node| packet.from == Address::Node(*node));
                match packet.peer_message() {
                    Some(PeerMessage::ScriptCopies(_)) if is_to_deaf => Fate::Drop,
                    Some(PeerMessage::EnrolledCopyAnswer { .. }) if is_from_aware => Fate::Drop,
                    Some(PeerMessage::Log(_)) if hides_twin && packet.to == Address::Node(woken) => Fate::Drop,
                    Some(message) if is_from_home(&message) && packet.from == Address::Node(3) => Fate::Drop,
                    _ => Fate::Pass,
                }
            })
        };
        withhold(&mut cluster, vec![behind], false);
        cluster.with_twin(woken, |cluster| {
            cluster.run_for(5 * SECOND);
            cluster.deploy(&name, &edition(2)).unwrap();
            withhold(cluster, vec![behind, woken], !has_caught_up);
        });
        cluster.run_for(5 * SECOND);
        match cluster.create(&user, Some(&name), json!({}), &[]) {
            Ok(_) => assert_eq!(cluster.event(&user, "which", json!(null)), Ok(json!(2)), "{has_caught_up}"),
            Err(error) => assert!(matches!(error.code, Code::Refused | Code::Timeout), "{error}"),
        }
    }
}

#[test]
fn a_first_use_is_served_with_two_of_its_homes_members_dead_though_a_survivor_was_paused_or_cut_off() {
    let first_use = |has_generation_counter: bool, interrupt: fn(&mut Cluster, NodeId)| {
        let mut cluster = world_of(Setup { has_generation_counter, ..Setup::new(9, 1) });
        let (name, id) = deployed(&mut cluster);
        let members = cluster.map().shard_of(&id).members.clone();
        let is_apart = |shard: &&ShardInfo| members[..3].iter().all(|member| !shard.members.contains(member));
        let asker = cluster.map().shards.iter().rfind(is_apart).unwrap().members[0];
        let (user, neighbour) = (cluster.id_on(asker, "first"), cluster.object_on(asker, "neighbour", &[]));
        members[..2].iter().for_each(|member| cluster.crash(*member, Crash::Kill));
        cluster.run_for(1_500 * MS);
        interrupt(&mut cluster, members[2]);
        cluster.run_for(6 * SECOND);
        cluster.set_n(&neighbour, 1);
        let made = cluster.create(&user, Some(&name), json!({}), &[]);
        made.and_then(|_| cluster.event(&user, "which", json!(null))).map_err(|error| error.code)
    };
    let pause = |cluster: &mut Cluster, node| cluster.pause(node, 1_300 * MS);
    let cut_off = |cluster: &mut Cluster, node| {
        let others = Vec::from_iter(cluster.nodes().into_iter().filter(|other| *other != node));
        cluster.network.cut(&[node], &others);
        cluster.run_for(1_300 * MS);
        cluster.network.heal();
    };
    assert_eq!(first_use(false, |_, _| {}), Ok(json!(1)));
    assert_eq!(first_use(false, cut_off), Ok(json!(1)));
    assert_eq!(first_use(true, pause), Ok(json!(1)));
    let got = first_use(false, pause);
    lanternfall_known_bug::known_bug(4003, "it is refused", || {
        assert_ne!(got, Err(Code::Refused), "it is refused");
        assert_eq!(got, Ok(json!(1)));
    });
}

#[test]
fn two_processes_whose_twins_have_taken_a_deploy_vouch_for_no_old_copy() {
    let mut cluster = world_of(Setup { has_generation_counter: true, ..Setup::new(9, 1) });
    let (name, id) = deployed(&mut cluster);
    let members = cluster.map().shard_of(&id).members.clone();
    let is_apart = |shard: &&ShardInfo| members.iter().all(|member| !shard.members.contains(member));
    let user = cluster.id_in(cluster.map().shards.iter().rfind(is_apart).unwrap().id, "first");
    let (aware, doubled) = members.split_at(2);
    // The asker is beyond a cut, and hears of no new reign.
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. }) => Fate::Drop,
        _ => Fate::Pass,
    });
    cluster.with_twin(doubled[0], |cluster| {
        cluster.with_twin(doubled[1], |cluster| {
            cluster.run_for(5 * SECOND);
            cluster.deploy(&name, &edition(2)).unwrap();
            aware.iter().for_each(|node| cluster.crash(*node, Crash::Kill));
            // Any other node that has met a twin would tell its first process.
            cluster.intercept({
                let doubled = Vec::from_iter(doubled.iter().map(|node| Address::Node(*node)));
                move |packet| match packet.peer_message() {
                    Some(PeerMessage::Log(_)) if doubled.contains(&packet.to) => Fate::Drop,
                    _ => Fate::Pass,
                }
            });
        });
    });
    cluster.run_for(2 * SECOND);
    let made = cluster.create(&user, Some(&name), json!({}), &[]);
    let got = made.and_then(|_| cluster.event(&user, "which", json!(null)));
    let is_right = !got.as_ref().is_ok_and(|edition| *edition == 1);
    lanternfall_known_bug::known_bug(11608, "it runs old code", || assert!(is_right, "it runs old code"));
}
