//! What release 0.4.0 left: handlers with reaches, and things that are placed or packed.

use crate::cluster::Cluster;
use crate::unfinished::{check_finished, start_handler};
use crate::{REGIONS, get, wait_for_state};
use serde_json::{Value, json};

const HANDLERS: [&str; 3] = ["holds", "admits_three", "asks_and_sells"];

fn sitter(region: &str) -> String {
    format!("{region}-sitter")
}

fn place(cluster: &Cluster, region: &str, item: &Value) -> String {
    let thing = json!({"avatar": sitter(region), "item": item, "region": region});
    cluster.ok(1, "POST", "/v1/things", thing)["id"].as_str().unwrap().into()
}

fn sit(cluster: &Cluster, chair: &str) -> Value {
    cluster.ok(1, "POST", &format!("/v1/objects/{chair}/events/sit"), "")["result"].take()
}

fn pack(cluster: &Cluster, chair: &str) -> Value {
    cluster.ok(1, "POST", &format!("/v1/objects/{chair}/pack"), "{}")["item"].take()
}

/// The region's gate must be there.
pub fn begin(cluster: &Cluster, region: &str) {
    let id = |name: &str| format!("{region}:{name}");
    let put = |id: &str, object: Value| cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), object);
    cluster.ok(1, "PUT", "/v1/scripts/hall", include_str!("reaching.luau"));
    (1..=3).for_each(|n| drop(put(&id(&format!("booth{n}")), json!({}))));
    let state = json!({"gate": id("gate"), "vault": id("holds"), "desk": id("booth"), "asked": 0, "takings": 0});
    HANDLERS.iter().for_each(|handler| start_handler(cluster, "hall", &id(handler), handler, &state));
    wait_for_state(cluster, &id("booth1"), "both writes", |state| state["entered"] == true && state["visited"] == true);
    // A handler that held its object would keep this event out.
    HANDLERS[1..].iter().for_each(|handler| assert_eq!(sit(cluster, &id(handler)), 1));

    put(&sitter(region), json!({}));
    put(&id("carver"), json!({"script": "hall"}));
    let [placed, packed] = [(); 2].map(|()| {
        let path = format!("/v1/objects/{}/events/carve", id("carver"));
        let chair = place(cluster, region, &cluster.ok(1, "POST", &path, json!({"avatar": sitter(region)}))["result"]);
        assert_eq!(sit(cluster, &chair), 1);
        chair
    });
    put(&id("chairs"), json!({"state": {"placed": placed, "packed": pack(cluster, &packed)}}));
}

pub fn check_nothing_has_finished(cluster: &Cluster) {
    for id in REGIONS.iter().flat_map(|region| HANDLERS.map(|handler| format!("{region}:{handler}"))) {
        assert_eq!(get(cluster, &id)["state"]["done"], Value::Null, "{id}");
    }
}

/// The gates must be open.
pub fn finish(cluster: &Cluster) {
    for region in REGIONS {
        let id = |name: &str| format!("{region}:{name}");
        check_finished(cluster, &id("admits_three"), &json!({"takings": 12}));
        check_finished(cluster, &id("asks_and_sells"), &json!({}));
        check_finished(cluster, &id("holds"), &json!({"asked": 4}));
        assert_eq!(get(cluster, &id("holds"))["items"], json!({"gem": 9}));

        let chairs = get(cluster, &id("chairs"))["state"].take();
        for chair in [chairs["placed"].as_str().unwrap().into(), place(cluster, region, &chairs["packed"])] {
            assert_eq!(sit(cluster, &chair), 2);
            pack(cluster, &chair);
        }
        assert_eq!(get(cluster, &sitter(region))["items"].as_object().unwrap().len(), 2);
    }
}
