//! A script that has crashed or hung one node is run by none.

use crate::strangers::{Plaza, event};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, SECOND};
use serde_json::json;

const POISON: &str = "return { ask = function() return 1 end, linger = function(self)
    self.state.began = true; world.sleep(2000); self.state.ended = true
end }";

#[test]
fn a_condemned_script_fails_on_every_node_until_it_is_changed_or_lifted() {
    let mut plaza = Plaza::new();
    let (vat, neighbour) = (plaza.id("vat"), plaza.object("cleo", "neighbour", json!({})));
    let cluster = &mut plaza.cluster;
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    let condemn = |cluster: &mut lanternfall_sim::Cluster, hashes| {
        cluster.host_mut(3).node_mut().unwrap().condemn(hashes);
        cluster.run_for(SECOND);
    };
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    let lingering = cluster.begin(&vat, event("linger", json!(null)));
    cluster.run_for(SECOND / 10);
    condemn(cluster, vec![u128::from_str_radix(&hash, 16).unwrap()]);

    let refusal = cluster.event(&vat, "ask", json!(null)).unwrap_err();
    assert!(refusal.code == Code::ScriptError && refusal.message.contains("crashed or hung"), "{refusal}");
    assert_eq!(cluster.wait(lingering).unwrap_err().code, Code::ScriptError);
    assert_eq!(cluster.get(&vat).unwrap().state.to_json(), json!({ "began": true }));
    assert_eq!(cluster.event(&neighbour, "absent", json!(null)).unwrap_err().code, Code::NotFound);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Err(refusal.clone()), "its witness keeps telling");

    cluster.deploy("poison", &format!("{POISON} -- mended")).unwrap();
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Ok(json!(1)));
    cluster.deploy("poison", POISON).unwrap();
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Err(refusal));

    cluster.call(&vat, Op::Delete).unwrap();
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    condemn(cluster, Vec::new());
    cluster.run_for(61 * SECOND);
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Ok(json!(1)));
}
