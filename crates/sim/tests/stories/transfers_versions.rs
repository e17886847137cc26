//! A transfer's answer has the versions that it made, however late that answer comes.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Reply, Transfer};
use lanternfall_model::{Items, Principal};
use lanternfall_sim::cluster::Fate;
use lanternfall_world::PeerMessage;

#[test]
fn a_transfer_that_is_answered_after_a_failover_names_no_later_writes_version() {
    for is_receiver_failing in [false, true] {
        let mut cluster = world();
        let (bank, ada) = (cluster.object_on(1, "bank", &[("coins", 1)]), cluster.object_on(2, "ada", &[]));
        let transfer = Transfer { to: ada.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
        cluster.steer(|message| if matches!(message, PeerMessage::Applied { .. }) { Fate::Drop } else { Fate::Pass });
        let client = cluster.add_client(Principal::operator(), false);
        let request =
            cluster.submit(client, Call::new(bank.clone(), Op::Transfer(Box::new(transfer))).timeout_ms(30_000));
        while cluster.count(&ada, "coins") == 0 {}
        let version = cluster.get(&ada).unwrap().version;
        cluster.set_n(&ada, 1);
        cluster.fail_over(if is_receiver_failing { &ada } else { &bank });
        cluster.let_go();
        let Ok(Reply::Transferred { to_version, .. }) = cluster.wait(request) else { panic!("it has failed") };
        assert_eq!(to_version, version);
    }
}
