//! The reads with which a handler ends, after it has let others in, still show what its object's earlier handlers have done.

use crate::strangers::event;
use crate::world::world;
use lanternfall_client::Call;
use lanternfall_model::{MS, Principal, SECOND};
use lanternfall_sim::cluster::Fate;
use lanternfall_world::PeerMessage;
use serde_json::json;

const HALL: &str = "return {
    visit = function(self, event)
        self.state.visits += 1
        world.write(event.args.to, { add = { gifts = 1 } })
        return world.read(event.args.look, { fresh = true }).state.gifts
    end,
}";

#[test]
fn a_closing_read_waits_for_an_earlier_handlers_write() {
    let mut cluster = world();
    cluster.deploy("hall", HALL).unwrap();
    let [hall, first, second] =
        [(1, "hall"), (2, "first"), (3, "second")].map(|(node, name)| cluster.id_on(node, name));
    cluster.create(&hall, Some("hall"), json!({ "visits": 0 }), &[]).unwrap();
    for id in [&first, &second] {
        cluster.create(id, None, json!({ "gifts": 0 }), &[]).unwrap();
    }
    cluster.run_for(SECOND);
    let held = first.clone();
    cluster.intercept(move |packet| match packet.peer_message() {
        Some(PeerMessage::Letters(all)) if all.letters.iter().any(|(_, letter)| letter.to == held) => Fate::Hold,
        _ => Fate::Pass,
    });
    let [earlier, later] = [&first, &second].map(|to| {
        let client = cluster.add_client(Principal::operator(), false);
        let visit = event("visit", json!({ "to": to, "look": first }));
        let request = cluster.submit(client, Call::new(hall.clone(), visit));
        cluster.run_for(100 * MS);
        request
    });
    cluster.stop_intercepting();
    cluster.release_held();
    assert_eq!(cluster.wait_for_result(earlier).unwrap(), 1);
    let seen = cluster.wait_for_result(later).unwrap();
    lanternfall_known_bug::known_bug(9200, "it misses the write", || assert_eq!(seen, 1, "it misses the write"));
}
