//! An avatar's attachments are known by its name alone, so they must not pass to the next avatar of that name.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Principal, Role, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::create_op;
use serde_json::json;

fn delete(cluster: &mut Cluster, id: &str) -> Result<(), Code> {
    cluster.call(id, Op::Delete).map(drop).map_err(|error| error.code)
}

fn sign_up(cluster: &mut Cluster, name: &str) -> Result<(), Code> {
    let login = cluster.add_client(Principal::new(Role::Login, "gate".into()), false);
    let request = cluster.submit(login, Call::new(name, create_op(None, json!({}), &[])));
    cluster.wait(request).map(drop).map_err(|error| error.code)
}

#[test]
fn an_avatar_is_deleted_only_after_its_attachments_whatever_has_happened_to_its_shard() {
    let mut cluster = world();
    for id in ["robin", "robin:worn.bag", "robin:worn.hat", "robin:statue", "robina:worn.hat"] {
        cluster.create(id, None, json!({}), &[]).unwrap();
    }
    assert_eq!(delete(&mut cluster, "robin"), Err(Code::Conflict));
    cluster.fail_over("robin");
    assert_eq!(delete(&mut cluster, "robin"), Err(Code::Conflict));
    cluster.join_five();
    cluster.run_for(20 * SECOND);
    for cluster in [&mut restored(&mut cluster), &mut cluster] {
        for attachment in ["robin:worn.bag", "robin:worn.hat"] {
            assert_eq!((delete(cluster, "robin"), delete(cluster, attachment)), (Err(Code::Conflict), Ok(())));
        }
        assert_eq!((delete(cluster, "robin"), sign_up(cluster, "robin")), (Ok(()), Ok(())));
    }
}

#[test]
fn nor_can_its_own_script_destroy_it_before() {
    let cluster = &mut world();
    cluster.deploy("ghost", "return { leave = function() world.destroy() end }").unwrap();
    cluster.create("robin", Some("ghost"), json!({}), &[]).unwrap();
    cluster.create("robin:worn.bag", None, json!({}), &[]).unwrap();
    assert_eq!(cluster.event("robin", "leave", json!(null)).unwrap_err().code, Code::Conflict);
    delete(cluster, "robin:worn.bag").unwrap();
    cluster.event("robin", "leave", json!(null)).unwrap();
}

/// Version 0.3.0 left them at a delete, and one can be made after its avatar has gone.
#[test]
fn a_player_cannot_take_a_name_that_has_attachments() {
    let cluster = &mut world();
    cluster.create("robin:worn.bag", None, json!({}), &[("coins", 500)]).unwrap();
    assert_eq!((sign_up(cluster, "robin"), sign_up(cluster, "rob")), (Err(Code::Exists), Ok(())));
    // A load makes its objects in any order.
    cluster.create("robin", None, json!({}), &[]).unwrap();
}
