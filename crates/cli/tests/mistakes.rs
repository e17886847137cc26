//! An operator's slips: a mistyped name, a file that cannot be written, a command in the wrong folder.

mod cluster;

use cluster::{Cluster, lanternfall, refusal, wait_for};
use lanternfall_client::ClusterFile;
use serde_json::json;
use std::fs::{self, File};
use std::process::Command;

const ROOT: &str = "0000000000000000";

impl Cluster {
    fn typed(&self, line: &str) -> Command {
        let mut program = lanternfall();
        program.env("LANTERNFALL_CLUSTER", self.path()).current_dir(self.dir()).args(line.split(' '));
        program
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        let output = self.typed(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    #[track_caller]
    fn refuses(&self, line: &str, words: &str) {
        let told = refusal(&mut self.typed(line));
        assert!(told.contains(words), "{line}: {told}");
    }

    fn saved_token(&self) -> String {
        ClusterFile::read(self.path()).unwrap().token
    }

    fn takes(&self, token: &str) -> bool {
        self.request(1, "GET", "/v1/whoami", &[("authorization", &format!("Bearer {token}"))], "").0 == 200
    }
}

#[test]
fn revoking_an_id_that_no_live_token_has_is_no_success() {
    let cluster = Cluster::start(4);
    assert_eq!(cluster.ok(1, "DELETE", "/v1/tokens/0123456789abcdee", ""), json!({ "revoked": [] }));
    let old = cluster.run("token game north");
    let new = cluster.run(&format!("token rotate {old}"));
    cluster.run(&format!("token rotate {ROOT}"));
    for target in ["0123456789abcdef", &old, ROOT] {
        cluster.refuses(&format!("token revoke {target}"), "no live token is listed");
    }
    let id = new.rsplit('.').nth(1).unwrap();
    for _ in 0..2 {
        assert_eq!(cluster.run(&format!("token revoke {id} --key once")), format!("revoked {id}"));
    }
}

#[test]
fn a_mistyped_creator_is_neither_suspended_nor_resumed() {
    let cluster = Cluster::start(4);
    cluster.run("token creator wren");
    cluster.run("spawn den:till --creator rook");
    for verb in ["suspend", "resume"] {
        cluster.refuses(&format!("creator {verb} wrne"), "no creator named wrne");
        assert!(!cluster.run("creator suspended").contains("wrne"));
        cluster.run(&format!("creator {verb} wren"));
        cluster.run(&format!("creator {verb} rook"));
    }
}

#[test]
fn a_bad_client_file_is_refused_before_any_token_changes() {
    let cluster = Cluster::start(4);
    let game = cluster.run("token game north");
    let before = (cluster.run("token list"), cluster.saved_token());
    for action in [&format!("rotate {game}"), "game south"] {
        for (file, words) in [("no/a.json", "cannot write"), ("credentials", "cannot write"), ("cluster.json", "lost")]
        {
            cluster.refuses(&format!("token {action} --client-file {file}"), words);
            assert_eq!((cluster.run("token list"), cluster.saved_token()), before);
        }
    }
}

#[test]
fn a_dead_token_never_replaces_the_live_one_in_the_clusters_file() {
    let cluster = Cluster::start(4);
    fs::create_dir(cluster.dir().join("keys")).unwrap();
    for file in fs::read_dir(cluster.dir().join("credentials")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), cluster.dir().join("keys").join(file.file_name())).unwrap();
    }
    fs::copy(cluster.path(), cluster.dir().join("stale.json")).unwrap();
    let live = cluster.run(&format!("token rotate {ROOT}"));
    wait_for("the old token to end", || (!cluster.takes(&cluster.file.token)).then_some(()));
    for (keys, file) in [("keys", "cluster.json"), ("credentials", "stale.json")] {
        cluster.run(&format!("cluster-file --hosts hosts --credentials {keys} --plaintext --out {file}"));
        assert_eq!(ClusterFile::read(cluster.dir().join(file)).unwrap().token, live);
    }
}

#[test]
fn recovering_under_an_old_key_keeps_the_live_token() {
    let cluster = Cluster::start(4);
    let first = cluster.run("token recover credentials --key k");
    let live = cluster.run(&format!("token rotate {first}"));
    cluster.refuses("token recover credentials --key k", "has ended since");
    assert_eq!(cluster.saved_token(), live);
}

#[test]
fn the_demo_leaves_a_real_world_alone() {
    let mut cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/objects/ada", json!({ "items": { "coins": 70 } }));
    cluster.kill_all();
    wait_for("the switches to end", || cluster.file.machines.iter().all(|it| cluster::has_ended(it.pid)).then_some(()));
    cluster.refuses("demo --exit --dir .", "a world that `demo` did not make");
}

#[test]
fn a_full_log_stops_no_command() {
    let (old, new) = (Cluster::start(4), Cluster::start(4));
    old.run("spawn ada");
    old.run(&format!("backup {}", new.dir().join("backup").display()));
    let full = || File::create("/dev/full").unwrap();
    for line in ["restore backup", "credentials keys"] {
        assert_eq!(new.typed(line).stdout(full()).stderr(full()).status().unwrap().code(), Some(4), "{line}");
    }
    new.run("get ada");
}

#[test]
fn a_load_refuses_a_line_that_repeats_a_field() {
    let cluster = Cluster::start(4);
    fs::write(cluster.dir().join("o.jsonl"), r#"{"id": "ada", "items": {"coins": 5}, "items": {"gem": 1}}"#).unwrap();
    cluster.refuses("load o.jsonl", "duplicate field `items`");
    cluster.refuses("get ada", "not_found");
}

#[test]
fn up_keeps_whichever_operator_token_is_live() {
    for stale in ["credentials/operator.token", "cluster.json"] {
        let mut cluster = Cluster::start(4);
        let (path, old) = (cluster.dir().join(stale), cluster.saved_token());
        let before = fs::read(&path).unwrap();
        let live = cluster.run(&format!("token rotate {ROOT}"));
        wait_for("the old token to end", || (!cluster.takes(&old)).then_some(()));
        fs::write(path, before).unwrap();
        cluster.kill_all_and_restart();
        assert_eq!(cluster.saved_token(), live, "{stale}");
    }
}

#[test]
fn a_file_is_replaced_only_by_one_of_its_kind() {
    let cluster = Cluster::start(4);
    let out = "cluster-file --hosts hosts --credentials credentials --plaintext --out";
    for (command, other) in [("backup", "cluster.json"), ("token game north --client-file", "backup"), (out, "backup")]
    {
        let own = command.split(' ').next().unwrap();
        File::create(cluster.dir().join(own)).unwrap();
        for _ in 0..2 {
            cluster.run(&format!("{command} {own}"));
        }
        for file in [other, "credentials/cluster.secret", "credentials/operator.token", "up.json"] {
            let before = fs::read(cluster.dir().join(file)).unwrap();
            cluster.refuses(&format!("{command} {file}"), "holds something else");
            assert!(fs::read(cluster.dir().join(file)).unwrap() == before, "{command} {file}");
        }
    }
}

#[test]
fn a_mistyped_feed_or_region_is_not_shown_as_empty_or_as_another() {
    let cluster = Cluster::start(4);
    cluster.run("spawn den:till --creator rook");
    cluster.refuses("list den:till", "region");
    cluster.refuses("feed --creator rok", "no creator named rok");
    assert_eq!(
        ["feed --creator rook", "feed --creator operator", "list den"].map(|it| cluster.run(it)),
        ["", "", "den:till"]
    );
}

#[test]
fn a_creator_who_has_only_a_script_can_be_suspended() {
    let cluster = Cluster::start(4);
    let token = cluster.run("token creator wren");
    let bearer = format!("Bearer {token}");
    assert_eq!(cluster.request(1, "PUT", "/v1/scripts/lamp", &[("authorization", &bearer)], "return {}").0, 200);
    cluster.run(&format!("token revoke {token}"));
    cluster.run("creator suspend wren");
    assert_eq!(cluster.run("creator suspended"), "wren");
}

#[test]
fn up_spares_another_clusters_files() {
    for name in ["hosts", "cluster.json", "starting.json"] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(name), "mine\n").unwrap();
        // No node could start on these ports.
        let told = refusal(lanternfall().args(["up", "--port", "65535", "--dir"]).arg(folder.path()));
        assert!(told.contains(&format!("{name} was not made by `up`")), "{told}");
        assert_eq!(fs::read_to_string(folder.path().join(name)).unwrap(), "mine\n");
    }
}

/// Puts one entry in the operator's feed.
fn sell(cluster: &Cluster) {
    cluster.ok(1, "PUT", "/v1/scripts/till", "return { sell = function() world.emit('sale', 1, { keep = true }) end }");
    cluster.run("spawn fair:till --script till");
    cluster.run("send fair:till sell");
    wait_for("the sale", || cluster.run("feed").contains("sale").then_some(()));
}

#[test]
fn a_feeds_cursor_spares_other_files_and_is_tried_before_any_entry_is_given() {
    let cluster = Cluster::start(4);
    fs::write(cluster.dir().join("sales.new"), "mine").unwrap();
    sell(&cluster);
    assert!(cluster.run("feed --cursor sales").contains("sale"));
    assert_eq!(fs::read_to_string(cluster.dir().join("sales.new")).unwrap(), "mine");
    let output = cluster.typed("feed --cursor nowhere/sales").output().unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
}

/// Bug 11504.
#[test]
fn a_feeds_first_run_saves_where_it_began_before_it_posts() {
    let cluster = Cluster::start(4);
    sell(&cluster);
    let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("feed --cursor sales --post http://{}", service.local_addr().unwrap());
    let mut feed = cluster.typed(&line).spawn().unwrap();
    let _first_post = service.accept().unwrap();
    feed.kill().and_then(|()| feed.wait()).unwrap();
    assert_eq!(fs::read_to_string(cluster.dir().join("sales")).ok().as_deref(), Some("0\n"));
    assert!(cluster.run("feed --cursor sales").contains("sale"));
}

#[test]
fn a_drain_begins_though_its_key_has_come_from_a_backup() {
    let [old, new] = [5, 5].map(Cluster::start);
    old.run("drain 5 --key repair --no-wait");
    old.run("backup world.jsonl");
    new.run(&format!("restore {}", old.dir().join("world.jsonl").display()));
    new.run("drain 5 --key repair --no-wait");
    let count_nodes = || new.ok(1, "GET", "/v1/cluster", "")["nodes"].as_array().unwrap().len();
    wait_for("the node to leave", || (count_nodes() == 4).then_some(()));
}

#[test]
fn a_rollback_with_one_wrong_name_rolls_nothing_back() {
    let cluster = Cluster::start(4);
    for (name, edition) in [("bell", 1), ("bell", 2), ("gong", 1)] {
        cluster.ok(1, "PUT", &format!("/v1/scripts/{name}"), format!("return {{}} -- {edition}"));
    }
    let versions = cluster.run("scripts --versions bell");
    for (other, words) in [("gnog", "no script gnog"), ("gong", "no earlier version")] {
        cluster.refuses(&format!("deploy bell {other} --rollback"), words);
        assert_eq!(cluster.run("scripts --versions bell"), versions);
    }
}

#[test]
fn a_mistyped_creator_has_no_empty_list_of_objects() {
    let cluster = Cluster::start(4);
    cluster.run("token creator wren");
    assert_eq!(cluster.run("creator objects wren"), "");
    wait_for("a search that ends in time", || {
        (!cluster.typed("creator objects wrne").status().ok()?.success()).then_some(())
    });
}

#[test]
fn new_credentials_spare_an_operators_only_token() {
    let folder = tempfile::tempdir().unwrap();
    let token = folder.path().join("credentials/operator.token");
    fs::create_dir(token.parent().unwrap()).unwrap();
    fs::write(&token, "mine").unwrap();
    for line in ["credentials credentials", "up --port 65535 --dir ."] {
        let told = refusal(lanternfall().args(line.split(' ')).current_dir(&folder));
        assert!(told.contains("operator.token would be replaced"), "{told}");
    }
    assert_eq!(fs::read_to_string(token).unwrap(), "mine");
}

#[test]
fn a_backup_gives_up_on_shards_that_no_request_can_reach() {
    let mut cluster = Cluster::start(5);
    [4, 5].into_iter().for_each(|node| cluster.kill(node));
    let output = cluster.typed("backup world.jsonl --timeout-ms 1500").output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

#[test]
fn a_feed_refuses_the_cursor_of_another_world() {
    let [first, second] = [4, 4].map(Cluster::start);
    let follow = format!("feed --cursor {}", first.dir().join("sales").display());
    [&first, &second].into_iter().for_each(sell);
    first.run(&follow);
    second.refuses(&follow, "another feed");
    assert_eq!(first.run(&follow), "");
    fs::remove_file(first.dir().join("sales")).unwrap();
    assert!(second.run(&follow).contains("sale"));
}

#[test]
fn up_brings_a_world_back_without_the_node_that_was_declared_lost() {
    let mut cluster = Cluster::start(5);
    cluster.run("spawn ada");
    cluster.kill(5);
    wait_for("the bar", || cluster.typed("drain 5 --lost").status().ok()?.success().then_some(()));
    cluster.kill_all_and_restart();
    assert_eq!(cluster.ids(), [1, 2, 3, 4]);
    cluster.run("get ada");
}

#[test]
fn a_mistyped_filter_is_not_shown_as_empty() {
    let cluster = Cluster::start(4);
    sell(&cluster);
    cluster.run("spawn ada");
    cluster.run("token creator wren");
    let filters = "logs till,logs --object fair:till,top --creator wren,scripts --creator wren,trace fair:till,\
                   trace --script till,trace --avatar ada,trace --creator wren,trace fair:till --handler sell";
    for line in filters.split(',') {
        wait_for(line, || cluster.typed(line).output().ok()?.status.success().then_some(()));
        let line = format!("{line}x");
        wait_for(&line, || {
            let output = cluster.typed(&line).output().ok().filter(|output| output.status.code() == Some(1))?;
            String::from_utf8_lossy(&output.stderr).contains("not_found").then_some(())
        });
    }
}

/// Bug 3500.
#[test]
fn a_traces_handler_is_looked_for_in_every_script_that_fits() {
    const COMPUTED: &str = "local s = {}; for i = 1, 2 do s['pull' .. i] = function() end end; return s -- not push";
    let cluster = Cluster::start(4);
    sell(&cluster);
    let wren = format!("--token {}", cluster.run("token creator wren"));
    cluster.ok(1, "PUT", "/v1/scripts/till?creator=wren", "return { idle = function() end }");
    cluster.ok(1, "PUT", "/v1/scripts/lever?creator=wren", COMPUTED);
    cluster.run(&format!("spawn fair:lever --script lever {wren}"));
    let (own, lever) = (format!("pull1 {wren}"), "pull2 fair:lever");
    for known in ["sell", "idle", "idle --script till", "sell --script till", "pull1 --creator wren", lever, &own] {
        let line = format!("trace --handler {known}");
        let told = wait_for(&line, || cluster.typed(&line).output().ok().filter(|it| it.status.success()));
        assert!(told.stderr.is_empty(), "{line}: {told:?}");
    }
    let others = format!("sell {wren}");
    for unknown in ["sel", "sel fair:till", "push --script lever", "pull3 fair:lever", "idle fair:till", &others] {
        cluster.refuses(&format!("trace --handler {unknown}"), "has a handler named");
    }
}

#[test]
fn an_answer_that_lacks_a_node_is_printed_and_is_no_success() {
    let mut cluster = Cluster::start(4);
    let token = cluster.run("token creator wren");
    cluster.kill(4);
    for line in ["logs", "top", "trace", "top --json", &format!("status --token {token}")] {
        let output = cluster.typed(line).output().unwrap();
        assert!(output.status.code() == Some(1) && output.stderr.ends_with(b"4]\n"), "{line}: {output:?}");
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&output.stdout).is_ok(), line == "top --json");
    }
}

#[test]
fn no_cluster_file_loses_an_operators_token() {
    let [own, other] = [4, 4].map(Cluster::start);
    let deputy = own.run("token operator deputy --client-file deputy.json");
    let out = "cluster-file --hosts hosts --credentials credentials --plaintext --out";
    let client_file = "token game north --client-file";
    for (command, file) in
        [(client_file, own.dir().join("deputy.json")), (client_file, other.path()), (out, other.path())]
    {
        let before = fs::read(&file).unwrap();
        own.refuses(&format!("{command} {}", file.display()), "would be lost");
        assert!(fs::read(&file).unwrap() == before, "{command}");
    }
    own.run(&format!("token rotate {deputy} --client-file deputy.json"));
}
