//! A transfer's answer has the versions that it made, however late that answer comes.

use crate::restore::back_up;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op, Reply, Transfer};
use lanternfall_model::{Items, MS, Name, Principal, SECOND};
use lanternfall_sim::cluster::{Fate, RequestId};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;

fn pay(cluster: &mut Cluster, [bank, ada]: &[Name; 2]) -> RequestId {
    let transfer = Transfer { to: ada.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
    let call = Call::new(bank.clone(), Op::Transfer(Box::new(transfer))).key(Key::Caller("wage".into()));
    let client = cluster.add_client(Principal::operator(), false);
    cluster.submit(client, call.timeout_ms(30_000))
}

/// Gives its two parties, its request, and the version that it has given its receiver.
fn unanswered_transfer(cluster: &mut Cluster) -> ([Name; 2], RequestId, u64) {
    let parties = [cluster.object_on(1, "bank", &[("coins", 1)]), cluster.object_on(2, "ada", &[])];
    cluster.steer(|message| if matches!(message, PeerMessage::Applied { .. }) { Fate::Drop } else { Fate::Pass });
    let request = pay(cluster, &parties);
    while cluster.count(&parties[1], "coins") == 0 {}
    let version = cluster.get(&parties[1]).unwrap().version;
    (parties, request, version)
}

fn to_version(cluster: &mut Cluster, request: RequestId) -> u64 {
    let Ok(Reply::Transferred { to_version, .. }) = cluster.wait(request) else { panic!("it has failed") };
    to_version
}

#[test]
fn a_transfer_that_is_answered_after_a_failover_names_no_later_writes_version() {
    for failing in 0..2 {
        let mut cluster = world();
        let (parties, request, version) = unanswered_transfer(&mut cluster);
        cluster.set_n(&parties[1], 1);
        cluster.fail_over(&parties[failing]);
        cluster.let_go();
        assert_eq!(to_version(&mut cluster, request), version);
    }
}

#[test]
fn a_transfer_that_is_answered_after_a_restore_names_a_version_that_no_view_without_it_reaches() {
    for has_applied in [false, true] {
        let (mut cluster, random) = (world(), &mut fastrand::Rng::with_seed(1));
        let parties = [cluster.object_on(1, "bank", &[("coins", 1)]), cluster.object_on(2, "ada", &[])];
        cluster.steer(|message| if matches!(message, PeerMessage::Commit { .. }) { Fate::Drop } else { Fate::Pass });
        pay(&mut cluster, &parties);
        cluster.run_for(100 * MS);
        cluster.set_n(&parties[1], 1);
        let Ok(Reply::Object(view)) = cluster.call(&parties[1], Op::Get { items: false }) else { panic!("no view") };
        let without_it = view.version;
        if has_applied {
            cluster.steer(|it| if matches!(it, PeerMessage::Applied { .. }) { Fate::Drop } else { Fate::Pass });
            while cluster.count(&parties[1], "coins") == 0 {}
        }
        let mut restored = Cluster::ready(Setup::new(4, 1));
        restored.restore(&back_up(&mut cluster, random), random).unwrap();
        let resend = pay(&mut restored, &parties);
        let (named, view) = (to_version(&mut restored, resend), restored.get(&parties[1]).unwrap());
        assert!(without_it < named, "version {without_it} lacks the transfer of {named}");
        // As an `if_version`, it must not pass over the write.
        assert!(named < view.version && view.items.count(b"coins") == 1, "{named} and {view:?}");
    }
}

#[test]
fn a_transfers_version_is_kept_for_as_long_as_its_verdict_and_no_longer() {
    for fails_over in [false, true] {
        let mut cluster = world();
        let (parties, _, version) = unanswered_transfer(&mut cluster);
        cluster.set_n(&parties[1], 1);
        if fails_over {
            cluster.fail_over(&parties[1]);
        }
        cluster.run_for(700 * SECOND);
        cluster.fail_over(&parties[0]);
        cluster.let_go();
        let resend = pay(&mut cluster, &parties);
        assert_eq!(to_version(&mut cluster, resend), version);

        cluster.run_for(SECOND);
        let is_question = |message: &PeerMessage| matches!(message, PeerMessage::AreTransfersSettled { .. });
        cluster.steer(move |message| if is_question(message) { panic!("it is still kept") } else { Fate::Pass });
        cluster.run_for(40 * SECOND);
    }
}
