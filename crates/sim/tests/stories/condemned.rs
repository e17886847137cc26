//! A script that has crashed or hung one node is run by none.

use crate::half_done::half_done;
use crate::strangers::{Plaza, event, made_by};
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, OPERATOR, SECOND};
use lanternfall_script::Culprit;
use lanternfall_sim::Cluster;
use serde_json::json;

const POISON: &str = "return { ask = function() return 1 end, linger = function(self)
    self.state.began = true; world.sleep(2000); self.state.ended = true
end }";

/// As if the script had struck node 3 for each of these creators.
fn condemn(cluster: &mut Cluster, hash: &str, creators: &[&str]) {
    let hash = u128::from_str_radix(hash, 16).unwrap();
    let culprits = creators.iter().map(|&creator| Culprit { hash, creator: creator.into() }).collect();
    cluster.host_mut(3).node_mut().unwrap().condemn(culprits);
    cluster.run_for(SECOND);
}

#[test]
fn a_shared_script_is_taken_from_other_creators_only_once_it_has_struck_for_two() {
    let mut plaza = Plaza::new();
    let [cleo, dan, eve] = ["cleo", "dan", "eve"].map(|creator| (creator, plaza.id(creator)));
    let cluster = &mut plaza.cluster;
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    for (creator, id) in [&cleo, &dan, &eve] {
        cluster.call(id, Op::Create(Box::new(made_by(creator, "poison", json!({}))))).unwrap();
    }
    let answers =
        |cluster: &mut Cluster| [&cleo, &dan, &eve].map(|it| cluster.event(&it.1, "ask", json!(null)).is_ok());
    condemn(cluster, &hash, &["cleo", "cleo"]);
    assert_eq!(answers(cluster), [false, true, true]);
    condemn(cluster, &hash, &["cleo", "dan"]);
    assert_eq!(answers(cluster), [false; 3]);
}

#[test]
fn a_handler_that_has_had_an_effect_ends_whole_though_another_of_its_script_strikes() {
    let mut plaza = Plaza::new();
    let (vat, cluster) = (plaza.id("vat"), &mut plaza.cluster);
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    let request = cluster.begin(&vat, event("linger", json!(null)));
    cluster.run_for(SECOND / 10);
    condemn(cluster, &hash, &[OPERATOR]);
    cluster.run_for(3 * SECOND);
    let state = cluster.get(&vat).unwrap().state.to_json();
    assert_eq!(state["began"], true);
    assert!(cluster.wait(request).unwrap_err().had_effect && half_done(cluster, &vat).len() == 1);
    known_bug(132, "it ended half-way", || assert_eq!(state["ended"], true, "it ended half-way"));
}

#[test]
fn a_creator_keeps_a_shared_script_that_has_struck_only_for_others() {
    let mut plaza = Plaza::new();
    let (id, cluster) = (plaza.id("eve"), &mut plaza.cluster);
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    cluster.call(&id, Op::Create(Box::new(made_by("eve", "poison", json!({}))))).unwrap();
    condemn(cluster, &hash, &["cleo", "dan"]);
    let answer = cluster.event(&id, "ask", json!(null));
    known_bug(132, "crashed or hung", || assert_eq!(answer, Ok(json!(1))));
}

#[test]
fn a_condemned_script_fails_on_every_node_until_it_is_changed_or_lifted() {
    let mut plaza = Plaza::new();
    let (vat, neighbour) = (plaza.id("vat"), plaza.object("cleo", "neighbour", json!({})));
    let cluster = &mut plaza.cluster;
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    let lingering = cluster.begin(&vat, event("linger", json!(null)));
    cluster.run_for(SECOND / 10);
    condemn(cluster, &hash, &[OPERATOR]);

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
    condemn(cluster, &hash, &[]);
    cluster.run_for(61 * SECOND);
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Ok(json!(1)));
}
