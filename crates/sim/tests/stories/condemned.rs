//! A script that has crashed or hung one node is run by none.

use crate::half_done::half_done;
use crate::strangers::{Plaza, event, made_by};
use crate::world::{World, world};
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, OPERATOR, Packed, SECOND};
use lanternfall_script::{Culprit, Invocation, Strike, Task};
use lanternfall_sim::Cluster;
use lanternfall_world::PeerMessage;
use serde_json::json;

const POISON: &str = "return { ask = function() return 1 end, linger = function(self)
    self.state.began = true; world.sleep(2000); self.state.ended = true
end }";

/// As if the script had struck node 3 for each of these creators, in these tasks.
fn strike<'a>(cluster: &mut Cluster, hash: &str, tasks: impl IntoIterator<Item = (&'a str, Task)>) {
    let hash = u128::from_str_radix(hash, 16).unwrap();
    let strikes =
        tasks.into_iter().map(|(creator, task)| Strike { culprit: Culprit { hash, creator: creator.into() }, task });
    cluster.host_mut(3).node_mut().unwrap().condemn(strikes.collect());
    cluster.run_for(SECOND);
}

/// The same in its top-level code.
fn condemn(cluster: &mut Cluster, hash: &str, creators: &[&str]) {
    strike(cluster, hash, creators.iter().map(|creator| (*creator, Task::Whole)));
}

fn lingering(id: &str, number: u8) -> Task {
    let (object, name, args) = (id.into(), "linger".into(), Packed::number(number.into()));
    Task::Run { handler: "linger".into(), event: Invocation { object, name, args, ..Default::default() }.fingerprint() }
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
    let [struck, other] = [1, 2].map(|number| cluster.begin(&vat, event("linger", json!(number))));
    cluster.run_for(SECOND / 10);
    strike(cluster, &hash, [(OPERATOR, lingering(&vat, 1))]);
    cluster.fail_over(&vat);
    assert!(cluster.wait(struck).unwrap_err().had_effect && half_done(cluster, &vat).len() == 1);
    cluster.wait(other).unwrap();
    assert_eq!(cluster.get(&vat).unwrap().state.to_json(), json!({ "began": true, "ended": true }));
    assert_eq!(cluster.event(&vat, "linger", json!(3)).unwrap_err().code, Code::ScriptError);
    assert_eq!(cluster.event(&vat, "ask", json!(null)), Ok(json!(1)));

    strike(cluster, &hash, [1, 2, 3].map(|number| (OPERATOR, lingering(&vat, number))));
    assert_eq!(cluster.event(&vat, "ask", json!(null)).unwrap_err().code, Code::ScriptError);
}

#[test]
fn a_creator_loses_only_the_handler_of_a_shared_script_that_has_struck_for_two_others() {
    let mut plaza = Plaza::new();
    let (id, cluster) = (plaza.id("eve"), &mut plaza.cluster);
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    cluster.call(&id, Op::Create(Box::new(made_by("eve", "poison", json!({}))))).unwrap();
    strike(cluster, &hash, ["cleo", "dan"].map(|creator| (creator, Task::FirstTurn { handler: "linger".into() })));
    assert_eq!(cluster.event(&id, "ask", json!(null)), Ok(json!(1)));
    assert_eq!(cluster.event(&id, "linger", json!(null)).unwrap_err().code, Code::ScriptError);
}

#[test]
fn a_condemned_script_fails_on_every_node_until_it_is_changed_or_lifted() {
    let mut plaza = Plaza::new();
    let (vat, neighbour) = (plaza.id("vat"), plaza.object("cleo", "neighbour", json!({})));
    let cluster = &mut plaza.cluster;
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", POISON) else { panic!("it is sound") };
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    cluster.begin(&vat, event("linger", json!(null)));
    cluster.run_for(SECOND / 10);
    condemn(cluster, &hash, &[OPERATOR]);

    let refusal = cluster.event(&vat, "ask", json!(null)).unwrap_err();
    assert!(refusal.code == Code::ScriptError && refusal.message.contains("crashed or hung"), "{refusal}");
    cluster.run_for(2 * SECOND);
    assert_eq!(withheld(cluster, &vat), 1);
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

fn withheld(cluster: &mut Cluster, id: &str) -> usize {
    let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    list.retrying.iter().filter(|it| it.had_effect && it.handler == "linger").count()
}

#[test]
fn a_handler_that_has_had_an_effect_ends_whole_though_three_others_of_its_script_strike() {
    let trade = "world.trade({ with = event.args, give = { coins = 1 } })";
    let waits = ["world.sleep(2000)", "world.call(event.args, 'ask')", "world.read(event.args)", trade];
    for (wait, fails_over) in waits.into_iter().flat_map(|wait| [(wait, false), (wait, true)]) {
        let mut cluster = world();
        let [vat, far, other] = [(1, "vat"), (2, "far"), (1, "other")].map(|(node, name)| cluster.id_on(node, name));
        let source =
            POISON.replace("(self)", "(self, event)").replace("world.sleep(2000)", &format!("world.sleep(1) {wait}"));
        let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", &source) else { panic!("it is sound") };
        cluster.deploy("sound", "return { ask = function() end }").unwrap();
        cluster.create(&vat, Some("poison"), json!({}), &[("coins", 1)]).unwrap();
        cluster.create(&far, Some("sound"), json!({}), &[]).unwrap();
        use PeerMessage::{Fetched, Letters, Vote};
        cluster.hold(|message| matches!(message, Letters(_) | Vote { .. } | Fetched { .. }));
        cluster.begin(&vat, event("linger", json!(far)));
        cluster.run_for(SECOND / 10);
        strike(&mut cluster, &hash, [1, 2, 3].map(|number| (OPERATOR, lingering(&other, number))));
        cluster.let_go();
        if fails_over {
            cluster.fail_over(&vat);
        }
        cluster.run_for(20 * SECOND);
        assert_eq!((withheld(&mut cluster, &vat), cluster.field(&vat, "ended")), (1, json!(null)), "{wait}");

        condemn(&mut cluster, &hash, &[]);
        cluster.run_for(65 * SECOND);
        assert_eq!((withheld(&mut cluster, &vat), cluster.field(&vat, "ended")), (0, json!(true)), "{wait}");
        assert_eq!(cluster.count(&far, "coins"), u64::from(wait == trade));
    }
}

#[test]
fn a_withheld_handler_ends_with_its_object_and_one_that_has_struck_is_not_withheld() {
    let source = POISON.replace("(self)", "(self, event)").replace("began = true", "began = event.args");
    let mut plaza = Plaza::new();
    let (vat, cluster) = (plaza.id("vat"), &mut plaza.cluster);
    let Ok(Reply::Deployed { hash }) = cluster.deploy("poison", &source) else { panic!("it is sound") };
    cluster.create(&vat, Some("poison"), json!({}), &[]).unwrap();
    [0, 1].into_iter().for_each(|number| _ = cluster.begin(&vat, event("linger", json!(number))));
    cluster.run_for(SECOND / 10);
    strike(cluster, &hash, [1, 2, 3].map(|number| (OPERATOR, lingering(&vat, number))));
    cluster.run_for(5 * SECOND);
    assert_eq!((withheld(cluster, &vat), half_done(cluster, &vat).len()), (1, 1));
    cluster.call(&vat, Op::Delete).unwrap();
    cluster.run_for(3 * SECOND);
    assert_eq!((withheld(cluster, &vat), half_done(cluster, &vat).len()), (0, 2));
}
