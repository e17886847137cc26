//! A transfer's answer has the versions that it made, however late that answer comes.

use crate::restore::back_up;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op, Reply, Transfer};
use lanternfall_model::{Items, Name, Principal};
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
fn a_transfer_that_is_answered_after_a_restore_names_its_own_version() {
    lanternfall_known_bug::known_bug(2411, "it names another version", || {
        let (mut cluster, random) = (world(), &mut fastrand::Rng::with_seed(1));
        let (parties, _, version) = unanswered_transfer(&mut cluster);
        let mut restored = Cluster::ready(Setup::new(4, 1));
        restored.restore(&back_up(&mut cluster, random), random).unwrap();
        let resend = pay(&mut restored, &parties);
        assert_eq!(to_version(&mut restored, resend), version, "it names another version");
    });
}
