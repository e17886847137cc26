//! Making, listing, rotating and revoking tokens on a running cluster.

use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::library::connect;
use crate::world::Visitor;
use lanternfall_client::ClusterFile;
use serde_json::{Value, json};

const ROOT: &str = "0000000000000000";

fn id_of(token: &str) -> &str {
    token.rsplit('.').nth(1).unwrap()
}

fn make(cluster: &Cluster, maker: &str, role: &str, name: &str) -> String {
    let made = Visitor::holding(cluster, 2, maker).send("POST /v1/tokens", json!({ "role": role, "name": name })).ok();
    made["token"].as_str().unwrap().into()
}

#[track_caller]
fn expect(cluster: &Cluster, working: &[&str], refused: &[&str]) {
    let works = |node, token| {
        cluster.request(node, "GET", "/v1/whoami", &[("authorization", &format!("Bearer {token}"))], "").0 == 200
    };
    for node in cluster.ids() {
        wait_for("tokens to be refused", || refused.iter().all(|token| !works(node, token)).then_some(()));
        working.iter().for_each(|token| assert!(works(node, token), "node {node} refuses {token}"));
    }
}

#[track_caller]
fn run(cluster: &Cluster, arguments: &[&str]) -> String {
    let mut command = lanternfall();
    let output =
        command.args(arguments).args(["--cluster", "cluster.json"]).current_dir(cluster.dir()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Each listed token's name, with its maker's id.
fn makers(cluster: &Cluster, token: &str) -> Value {
    let listed = Visitor::holding(cluster, 3, token).get("/v1/tokens");
    let rows = listed["tokens"].as_array().unwrap().iter();
    Value::Object(rows.map(|row| (row["name"].as_str().unwrap().into(), row["made_by"].clone())).collect())
}

#[test]
fn revoking_an_operator_ends_all_that_it_made() {
    let mut cluster = Cluster::start(4);
    let root = cluster.file.token.clone();
    let (ops, other) = (make(&cluster, &root, "operator", "ops"), make(&cluster, &root, "operator", "other"));
    let deputy = make(&cluster, &ops, "operator", "deputy");
    let game = make(&cluster, &deputy, "game", "north");
    let tree = json!({ "operator": null, "ops": ROOT, "other": ROOT, "deputy": id_of(&ops), "north": id_of(&deputy) });
    assert_eq!(makers(&cluster, &root), tree);
    assert_eq!(run(&cluster, &["token", "revoke", &ops]).matches(',').count(), 2);
    expect(&cluster, &[&root, &other], &[&ops, &deputy, &game]);

    let (kept, lost) = (make(&cluster, &other, "creator", "kept"), make(&cluster, &root, "creator", "lost"));
    Visitor::holding(&cluster, 4, &other).send(&format!("DELETE /v1/tokens/{ROOT}"), "").ok();
    expect(&cluster, &[&other, &kept], &[&root, &lost]);
    cluster.kill_all_and_restart();
    expect(&cluster, &[&other, &kept], &[&root, &lost, &ops, &deputy, &game]);
    assert_eq!(makers(&cluster, &other), json!({ "other": null, "kept": id_of(&other) }));
}

/// Bug 4703.
#[test]
fn a_token_that_is_not_this_clusters_ends_none_that_is() {
    let (cluster, other) = (Cluster::start(4), Cluster::start(4));
    let root = cluster.file.token.clone();
    let game = make(&cluster, &root, "game", "north");
    let mistyped = game.replace(id_of(&game), "0123456789abcdef");
    let refuse = |arguments: &[&str]| refusal(lanternfall().args(arguments).arg("--cluster").arg(cluster.path()));
    for (action, token) in ["revoke", "rotate"].into_iter().flat_map(|it| [(it, &other.file.token), (it, &mistyped)]) {
        let told = refuse(&["token", action, token]);
        assert!(told.contains("not one of this cluster's"), "{told}");
    }
    refuse(&["token", "rotate", ROOT, "--client-file", other.path().to_str().unwrap()]);
    assert_eq!(ClusterFile::read(other.path()).unwrap().token, other.file.token);
    expect(&cluster, &[&root, &game], &[]);
    assert_eq!(makers(&cluster, &root), json!({ "operator": null, "north": ROOT }));

    for role in ["creator", "game", "login", "metrics", "operator"] {
        let successor = run(&cluster, &["token", "rotate", &(make(&cluster, &root, role, "any") + "\n")]);
        run(&cluster, &["token", "revoke", &(successor + "\r\n")]);
    }
}

/// Bug 4705.
#[test]
fn a_rotation_saves_its_token_and_then_waits_for_a_node_that_is_away() {
    let cluster = Cluster::start(5);
    let first = cluster.file.token.clone();
    cluster.pause(5);
    let write = |id| drop(cluster.ok(1, "PUT", &format!("/v1/objects/o{id}"), json!({})));
    (0..20).for_each(write);
    let arguments = ["token", "rotate", ROOT, "--timeout-ms", "2500", "--cluster", "cluster.json"];
    let hasty = lanternfall().args(arguments).current_dir(cluster.dir()).output().unwrap();
    assert!(String::from_utf8_lossy(&hasty.stderr).contains("the new token works"), "{hasty:?}");
    let second = ClusterFile::read(cluster.path()).unwrap().token;
    assert_eq!((hasty.status.code(), String::from_utf8(hasty.stdout).unwrap().trim()), (Some(3), &*second));

    let third = run(&cluster, &["token", "rotate", id_of(&second)]);
    cluster.resume(5);
    wait_for("node 5", || {
        (Visitor::holding(&cluster, 5, &third).send("GET /v1/whoami", "").status == 200).then_some(())
    });
    expect(&cluster, &[&third], &[&first, &second]);
}

#[test]
fn a_rotation_into_the_clusters_own_file_changes_only_its_token() {
    let cluster = Cluster::start(4);
    let read = || serde_json::from_slice::<Value>(&std::fs::read(cluster.path()).unwrap()).unwrap();
    let mut expected = read();
    expected["token"] = run(&cluster, &["token", "rotate", ROOT, "--client-file", "cluster.json"]).into();
    assert_eq!(read(), expected);
}

#[test]
fn rotating_the_root_token_spares_its_children_and_the_nodes() {
    let mut cluster = Cluster::start_with(&["--nodes", "4"]);
    let root = cluster.file.token.clone();
    let game = make(&cluster, &root, "game", "north");
    let new_root = run(&cluster, &["token", "rotate", ROOT]);
    expect(&cluster, &[&new_root, &game], &[&root]);
    assert_eq!(ClusterFile::read(cluster.path()).unwrap().token, new_root);
    assert_eq!(makers(&cluster, &new_root), json!({ "operator": null, "north": id_of(&new_root) }));

    cluster.kill_all_and_restart();
    assert_eq!(cluster.file.token, new_root);
    let joiner = cluster.join();
    cluster.ok(joiner, "PUT", "/v1/objects/ann", "");
    wait_for("nodes to hear each other", || {
        let overview = cluster.ok(joiner, "GET", "/v1/cluster", "");
        overview["nodes"].as_array().unwrap().iter().all(|node| node["up"] == true).then_some(())
    });
    expect(&cluster, &[&new_root, &game], &[&root]);

    run(&cluster, &["token", "revoke", id_of(&new_root)]);
    let recovered = run(&cluster, &["token", "recover", "credentials"]);
    expect(&cluster, &[&recovered], &[&root, &new_root, &game]);
    assert_eq!(run(&cluster, &["token", "list"]).lines().count(), 2);
}

#[test]
fn a_rotated_token_falls_with_whoever_rotated_it_unless_that_descends_from_it() {
    let cluster = Cluster::start(4);
    let root = cluster.file.token.clone();
    let (ops, game) = (make(&cluster, &root, "operator", "ops"), make(&cluster, &root, "game", "north"));
    let [new_game, new_root] = [&game, &root].map(|old| {
        let rotated = Visitor::holding(&cluster, 1, &ops).send(&format!("POST /v1/tokens/{}/rotate", id_of(old)), "");
        rotated.ok()["token"].as_str().unwrap().to_owned()
    });
    assert_eq!(makers(&cluster, &ops), json!({ "operator": null, "ops": id_of(&new_root), "north": id_of(&ops) }));
    Visitor::holding(&cluster, 2, &new_root).send(&format!("DELETE /v1/tokens/{}", id_of(&ops)), "").ok();
    expect(&cluster, &[&new_root], &[&root, &ops, &game, &new_game]);
}

#[test]
fn a_token_is_made_or_rotated_once_under_its_key() {
    let cluster = Cluster::start(4);
    let at = |node, key| Visitor::operator(&cluster, node).keyed(key);
    let north = json!({ "role": "game", "name": "north" });
    let made = at(1, "make").send("POST /v1/tokens", &north).ok();
    assert_eq!(at(2, "make").send("POST /v1/tokens", &north).ok(), made);
    let other = at(3, "make").send("POST /v1/tokens", json!({ "role": "operator", "name": "north" }));
    assert_eq!(other.failure(), (400, "invalid"));

    let rotate = format!("POST /v1/tokens/{}/rotate", made["id"].as_str().unwrap());
    let rotated = at(1, "rotate").send(&rotate, "").ok();
    assert_eq!(at(4, "rotate").send(&rotate, "").ok(), rotated);
    assert_eq!(at(4, "again").send(&rotate, &north).failure(), (404, "not_found"));
    expect(&cluster, &[rotated["token"].as_str().unwrap()], &[made["token"].as_str().unwrap()]);
    assert_eq!(cluster.ok(1, "GET", "/v1/tokens", "")["tokens"].as_array().unwrap().len(), 2);
    let reserved = at(1, "reserved").send("POST /v1/tokens", json!({ "role": "creator", "name": "operator" }));
    assert_eq!(reserved.failure(), (400, "invalid"));
}

#[tokio::test]
async fn a_client_file_holds_only_its_own_token() {
    let cluster = Cluster::start_with(&["--nodes", "4", "--tls"]);
    let token = run(&cluster, &["token", "game", "north", "--client-file", "north.json"]);
    let path = cluster.dir().join("north.json");
    let text = std::fs::read_to_string(&path).unwrap();
    assert!(text.contains(&token) && !text.contains("operator") && !text.contains("credentials"), "{text}");
    assert_eq!(connect(&ClusterFile::read(path).unwrap()).await.holder().name, "north");
}

#[test]
fn a_metrics_token_reads_only_metrics() {
    let cluster = Cluster::start(4);
    let scraper = Visitor::holding(&cluster, 1, &run(&cluster, &["token", "metrics", "prometheus"]));
    assert!(scraper.get("/metrics").as_str().unwrap().contains("lanternfall_ready"));
    for line in ["GET /v1/cluster", "GET /v1/objects/ann", "PUT /v1/objects/r:a", "GET /v1/tokens"] {
        assert_eq!(scraper.send(line, "").failure(), (403, "denied"));
    }
}

#[test]
fn a_restored_cluster_knows_who_made_each_token() {
    let old = Cluster::start(4);
    let ops = make(&old, &old.file.token, "operator", "ops");
    let game = make(&old, &ops, "game", "north");
    let new_root = run(&old, &["token", "rotate", ROOT]);
    let backup = old.dir().join("world.jsonl");
    run(&old, &["backup", backup.to_str().unwrap()]);

    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(old.dir().join("credentials"), folder.path().join("credentials")).unwrap();
    let (heir, stranger) = (Cluster::start_in(folder, &["--nodes", "4"]), Cluster::start(4));
    for cluster in [&heir, &stranger] {
        run(cluster, &["restore", backup.to_str().unwrap(), "--keep-tokens"]);
    }
    run(&heir, &["token", "revoke", &ops]);
    expect(&heir, &[&new_root], &[&old.file.token, &ops, &game]);
    assert_eq!(makers(&stranger, &stranger.file.token), json!({ "operator": null }));
}

/// A new cluster with only the secret of another, so its operator starts with the root token.
fn heir_of(old: &Cluster) -> Cluster {
    let (folder, secret) = (tempfile::tempdir().unwrap(), "credentials/cluster.secret");
    std::fs::create_dir(folder.path().join("credentials")).unwrap();
    for file in [secret, "credentials/ca.pem", "credentials/node.pem", "credentials/node.key"] {
        std::fs::copy(old.dir().join(file), folder.path().join(file)).unwrap();
    }
    Cluster::start_in(folder, &["--nodes", "4"])
}

fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("world.jsonl").to_str().unwrap().to_owned();
    run(cluster, &["backup", &file]);
    file
}

/// What it told the operator, and the token that it left in the cluster's file.
fn restore(cluster: &Cluster, file: &str, options: &[&str]) -> (String, String) {
    let output = lanternfall().args(["restore", file]).args(options).arg("--cluster").arg(cluster.path()).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    (String::from_utf8(output.stderr).unwrap(), ClusterFile::read(cluster.path()).unwrap().token)
}

#[test]
fn a_restore_retires_every_old_token_and_gives_the_operator_a_new_one() {
    let old = Cluster::start(4);
    let root = old.file.token.clone();
    old.ok(1, "PUT", "/v1/objects/ann", "");
    let (live, leaked) = (make(&old, &root, "game", "north"), make(&old, &root, "operator", "ops"));
    let backup = back_up(&old);
    let unknown = make(&old, &root, "creator", "late");
    [&leaked, &unknown].iter().for_each(|token| drop(run(&old, &["token", "revoke", token])));
    let new_root = run(&old, &["token", "rotate", ROOT]);

    let mut heir = heir_of(&old);
    let early = make(&heir, &leaked, "operator", "early");
    let (told, operator) = restore(&heir, &backup, &[]);
    assert!(["cluster.json", "token ROLE NAME", "game north"].iter().all(|it| told.contains(it)), "{told}");
    assert!(!told.contains(&operator));
    let fresh = run(&heir, &["token", "game", "north"]);
    let dead = [&root, &new_root, &live, &leaked, &unknown, &early].map(String::as_str);
    expect(&heir, &[&operator, &fresh], &dead);
    assert_eq!(makers(&heir, &operator), json!({ "operator": null, "north": id_of(&operator) }));
    heir.kill_all_and_restart();
    assert_eq!(heir.file.token, operator);
    heir.ok(1, "GET", "/v1/objects/ann", "");
    expect(&heir, &[&operator, &fresh], &dead);

    // Keeping the tokens of a restored cluster brings back none that it had retired.
    let (backup, keeper) = (back_up(&heir), heir_of(&heir));
    let (told, successor) = restore(&keeper, &backup, &["--keep-tokens"]);
    assert!(told.contains("works again"), "{told}");
    expect(&keeper, &[&operator, &fresh, &successor], &dead);
    drop(keeper);

    let third = heir_of(&heir);
    let (_, latest) = restore(&third, &backup, &[]);
    expect(&third, &[&latest], &[&dead[..], &[&operator, &fresh, &successor]].concat());
}

#[test]
fn a_restore_replaces_the_root_token_only_under_the_old_credentials() {
    let old = Cluster::start(4);
    let (backup, heir) = (back_up(&old), heir_of(&old));
    let (_, operator) = restore(&heir, &backup, &[]);
    expect(&heir, &[&operator], &[&old.file.token]);
    for (backup, options) in [(backup, &[][..]), (back_up(&heir), &["--keep-tokens"])] {
        let stranger = Cluster::start(4);
        let ready = make(&stranger, &stranger.file.token, "game", "north");
        assert_eq!(restore(&stranger, &backup, options).1, stranger.file.token);
        let later = make(&stranger, &stranger.file.token, "game", "south");
        expect(&stranger, &[&stranger.file.token, &ready, &later], &[]);
    }
}

/// Bug 5202. The second backup is of a restored world, whose marks also retire the operator's token.
#[test]
fn a_restore_that_keeps_tokens_outlives_the_revoked_maker_of_its_own() {
    let old = Cluster::start(4);
    let (root, restored) = (old.file.token.clone(), heir_of(&old));
    let new_root = run(&old, &["token", "rotate", ROOT]);
    let (_, operator) = restore(&restored, &back_up(&old), &[]);
    for (source, kept) in [(&old, &new_root), (&restored, &operator)] {
        let heir = heir_of(&old);
        let [mine, other] = ["me", "other"].map(|name| make(&heir, &root, "operator", name));
        let (_, in_file) = restore(&heir, &back_up(source), &["--keep-tokens", "--token", &mine]);
        expect(&heir, &[kept, if kept == &new_root { &mine } else { &in_file }], &[&root, &other]);
    }
}

/// Bug 4701.
#[test]
fn a_restore_that_cannot_save_the_new_token_exits_with_4() {
    let old = Cluster::start(4);
    let (backup, heir) = (back_up(&old), heir_of(&old));
    let file = heir.dir().join("north.json");
    run(&heir, &["token", "game", "north", "--client-file", file.to_str().unwrap()]);
    let mut restore = lanternfall();
    let output = restore.args(["restore", &backup, "--cluster"]).arg(file).env("LANTERNFALL_TOKEN", &heir.file.token);
    let output = output.output().unwrap();
    let told = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(4), "{told}");
    let successor = told.split("Keep this one:\n").nth(1).unwrap().lines().next().unwrap();
    expect(&heir, &[successor], &[&heir.file.token]);
}

#[test]
fn a_restore_with_a_recovered_token_ends_the_root_token_though_the_backup_lists_none() {
    let old = Cluster::start(4);
    let (backup, heir) = (back_up(&old), heir_of(&old));
    run(&heir, &["token", "recover", heir.dir().join("credentials").to_str().unwrap()]);
    let (_, operator) = restore(&heir, &backup, &[]);
    expect(&heir, &[&operator], &[&old.file.token]);
}

#[test]
fn a_keyed_change_to_the_tokens_is_refused_when_resent_with_another_token() {
    let cluster = Cluster::start(4);
    let first = make(&cluster, &cluster.file.token, "operator", "ops");
    let ask = |token: &str| {
        Visitor::holding(&cluster, 2, token)
            .keyed("north")
            .send("POST /v1/tokens", json!({ "role": "game", "name": "north" }))
    };
    ask(&first).ok();
    let next = run(&cluster, &["token", "rotate", id_of(&first)]);
    let resent = ask(&next);
    assert!(resent.status == 400 && resent.message().contains("a different request"), "{}", resent.message());
    assert_eq!(run(&cluster, &["token", "list"]).matches("north").count(), 1);
}

#[test]
fn a_rotation_shields_no_token_from_the_revocation_of_an_ancestor() {
    let cluster = Cluster::start(4);
    let root = cluster.file.token.clone();
    let bob = make(&cluster, &root, "operator", "bob");
    for asker in [&bob, &root] {
        let eve = make(&cluster, &root, "operator", "eve");
        let ci = make(&cluster, &eve, "operator", "ci");
        let game = make(&cluster, &ci, "game", "north");
        rotate(&cluster, asker, &ci);
        cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", id_of(&eve)), "");
        expect(&cluster, &[&root, &bob], &[&eve, &ci, &game]);
    }
}

fn rotate(cluster: &Cluster, asker: &str, old: &str) -> String {
    let rotated = Visitor::holding(cluster, 1, asker).send(&format!("POST /v1/tokens/{}/rotate", id_of(old)), "");
    rotated.ok()["token"].as_str().unwrap().to_owned()
}

#[test]
fn the_children_of_a_rotated_token_fall_with_its_successor_and_not_with_whoever_rotated_it() {
    let cluster = Cluster::start(4);
    let root = cluster.file.token.clone();
    for revokes_bob in [true, false] {
        let [eve, bob, ci] = ["eve", "bob", "ci"].map(|name| make(&cluster, &root, "operator", name));
        let early = make(&cluster, &ci, "game", "early");
        let second = rotate(&cluster, &eve, &ci);
        let (early, middle) = (rotate(&cluster, &root, &early), make(&cluster, &second, "game", "middle"));
        let third = rotate(&cluster, &bob, &second);
        let late = make(&cluster, &third, "game", "late");
        let revoke = |token: &str| cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", id_of(token)), "");
        if revokes_bob {
            revoke(&bob);
            expect(&cluster, &[&early, &middle], &[&third, &late]);
            revoke(&eve);
            expect(&cluster, &[&early], &[&middle]);
        } else {
            revoke(&third);
            expect(&cluster, &[&eve, &bob], &[&early, &middle, &late]);
        }
    }
}

#[test]
fn a_token_that_has_revoked_its_maker_still_falls_with_a_rotated_ancestor() {
    let cluster = Cluster::start(4);
    let [eve, ci] = ["eve", "ci"].map(|name| make(&cluster, &cluster.file.token, "operator", name));
    let old = make(&cluster, &ci, "operator", "deployer");
    let (new, ci) = (make(&cluster, &old, "operator", "deployer"), rotate(&cluster, &eve, &ci));
    Visitor::holding(&cluster, 1, &new).send(&format!("DELETE /v1/tokens/{}", id_of(&old)), "").ok();
    cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", id_of(&ci)), "");
    expect(&cluster, &[&eve], &[&old, &new]);
}

#[test]
fn kept_tokens_still_fall_with_the_successor_of_their_maker() {
    let old = Cluster::start(4);
    let [ops, peer] = ["ops", "peer"].map(|name| make(&old, &old.file.token, "operator", name));
    let game = make(&old, &ops, "game", "north");
    let (new_ops, heir) = (&rotate(&old, &peer, &ops), heir_of(&old));
    restore(&heir, &back_up(&old), &["--keep-tokens"]);
    expect(&heir, &[new_ops, &game], &[&ops]);
    run(&heir, &["token", "revoke", new_ops]);
    expect(&heir, &[&peer], &[new_ops, &game]);
}
