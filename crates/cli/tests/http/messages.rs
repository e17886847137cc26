//! A crowd of listeners, a creator's feed, and emits for one avatar.

use crate::backup::{command, succeed};
use crate::cluster::{Cluster, PATIENCE, lanternfall, refusal, wait_for};
use crate::world::{self, Visitor};
use lanternfall_client::Client;
use lanternfall_model::protocol::Create;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};

/// Wren's vendor, and a buyer who is in the fair.
fn open_fair() -> (Cluster, String) {
    let cluster = world::start();
    let token = world::token(&cluster, "creator", "wren");
    let wren = Visitor::holding(&cluster, 1, &token);
    wren.send("PUT /v1/scripts/vendor", include_str!("../../../../examples/vendor.luau")).ok();
    let vendor = json!({ "script": "vendor", "creator": "wren", "items": { "pie": 100 } });
    cluster.ok(1, "PUT", "/v1/objects/fair:vendor", vendor);
    cluster.ok(1, "PUT", "/v1/objects/ada", json!({ "items": { "coins": 300 } }));
    cluster.ok(1, "PUT", "/v1/avatars/ada/region", json!({ "region": "fair" }));
    (cluster, token)
}

fn buy(cluster: &Cluster, node: u32) {
    let purchase = json!({ "avatar": "ada", "offer": { "give": { "coins": 3 } } });
    cluster.ok(node, "POST", "/v1/objects/fair:vendor/events/buy", purchase);
}

/// A web service. While it is down, it hangs up on every other request, and answers the rest with 503.
#[derive(Default)]
struct Service {
    is_down: bool,
    refusals: usize,
    taken: Vec<Value>,
    keys: Vec<String>,
}

fn serve(stream: TcpStream, service: &Mutex<Service>) {
    let mut reader = BufReader::new(stream);
    let head = Vec::from_iter((&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap();
    let entry = serde_json::from_reader((&mut reader).take(length)).unwrap();
    let mut service = service.lock().unwrap();
    service.refusals += usize::from(service.is_down);
    let status = match service.is_down {
        true if service.refusals % 2 == 1 => return,
        true => 503,
        false => 200,
    };
    service.keys.extend(head.iter().find_map(|line| line.strip_prefix("idempotency-key: ").map(String::from)));
    service.taken.extend((status == 200).then_some(entry));
    write!(reader.get_mut(), "HTTP/1.1 {status} \r\ncontent-length: 0\r\nconnection: close\r\n\r\n").unwrap();
}

fn start_service() -> (String, Arc<Mutex<Service>>) {
    let (listener, service) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Service>>::default());
    let (url, served) = (format!("http://{}/sales", listener.local_addr().unwrap()), service.clone());
    std::thread::spawn(move || listener.incoming().for_each(|stream| serve(stream.unwrap(), &served)));
    (url, service)
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn all_of_a_vendors_sales_reach_a_service_that_has_had_an_outage() {
    let (mut cluster, token) = open_fair();
    let (url, service) = start_service();
    let (cursor, file) = (cluster.dir().join("sales.cursor"), cluster.path());
    let post = || {
        let mut command = lanternfall();
        command.args(["feed", "--post", &url, "--token", &token, "--cursor"]).arg(&cursor).arg("--cluster").arg(&file);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        command
    };
    let owner = cluster.owner(1, "fair:vendor");
    let node = cluster.ids().into_iter().find(|node| *node != owner).unwrap();

    let follower = Running(post().arg("--follow").spawn().unwrap());
    (0..10).for_each(|_| buy(&cluster, node));
    wait_for("the first sales", || (service.lock().unwrap().taken.len() == 10).then_some(()));
    service.lock().unwrap().is_down = true;
    (0..10).for_each(|_| buy(&cluster, node));
    cluster.kill(owner);
    (0..10).for_each(|_| buy(&cluster, node));
    wait_for("some refusals", || (service.lock().unwrap().refusals >= 3).then_some(()));
    service.lock().unwrap().is_down = false;
    wait_for("the cursor", || std::fs::read_to_string(&cursor).ok().filter(|number| number == "30\n"));
    drop(follower);
    (0..10).for_each(|_| buy(&cluster, node));
    wait_for("the last sale", || {
        (Visitor::holding(&cluster, node, &token).get("/v1/feed")["last"] == 40).then_some(())
    });
    assert!(post().status().unwrap().success());

    let taken = std::mem::take(&mut service.lock().unwrap().taken);
    assert!(taken.iter().map(|entry| entry["number"].as_u64().unwrap()).eq(1..=40));
    assert!(taken.iter().all(|entry| entry["id"] == "fair:vendor" && entry["data"]["buyer"] == "ada"));
}

/// Bug 2103. The connector has posted a sale that the backup lacks, and has died before it saved its cursor.
#[test]
fn a_connector_that_died_in_a_page_that_a_restore_has_undone_stops() {
    let ((old, _), new, (url, service)) = (open_fair(), Cluster::start(4), start_service());
    let (file, cursor) = (old.dir().join("world.jsonl"), old.dir().join("cursor"));
    let post = |cluster: &Cluster| {
        let mut command = lanternfall();
        command.args(["feed", "--post", &url, "--timeout-ms", "60000", "--creator", "wren", "--cursor"]).arg(&cursor);
        command.arg("--cluster").arg(cluster.path());
        command
    };
    buy(&old, 1);
    wait_for("the sale", || (!post(&old).output().unwrap().stdout.is_empty()).then_some(()));
    succeed(command("backup", &old, &file));
    succeed(command("restore", &new, &file));
    assert!(post(&new).status().unwrap().success(), "a cursor that is at the backup goes on");

    service.lock().unwrap().is_down = true;
    buy(&old, 1);
    let follower = Running(post(&old).arg("--follow").stderr(Stdio::null()).spawn().unwrap());
    wait_for("the post", || (service.lock().unwrap().refusals > 0).then_some(()));
    drop(follower);
    service.lock().unwrap().is_down = false;
    buy(&new, 1);
    for _ in 0..2 {
        let told = refusal(&mut post(&new));
        assert!(told.contains("after 1, up to 2") && told.contains(".cursor.lanternfall"), "{told}");
    }
    assert_eq!(service.lock().unwrap().taken.len(), 1);
    std::fs::remove_file(old.dir().join(".cursor.lanternfall")).unwrap();
    wait_for("the new sale", || (!post(&new).output().unwrap().stdout.is_empty()).then_some(()));
}

#[test]
fn only_its_creator_and_operators_read_a_feed() {
    let (cluster, token) = open_fair();
    let wren = Visitor::holding(&cluster, 2, &token);
    assert_eq!(wren.get("/v1/feed?after=0"), json!({ "entries": [], "last": 0 }));
    (0..3).for_each(|_| buy(&cluster, 1));
    let page = wait_for("the sales", || Some(wren.get("/v1/feed?after=1&limit=1")).filter(|page| page["last"] == 3));
    assert_eq!((&page["entries"][0]["number"], &page["entries"][1]), (&json!(2), &json!(null)));
    assert_eq!(Visitor::operator(&cluster, 3).get("/v1/feed?after=1&limit=1&creator=wren"), page);
    for (role, name) in [("creator", "cleo"), ("game", "wren"), ("login", "wren")] {
        let other = Visitor::holding(&cluster, 2, &world::token(&cluster, role, name));
        assert_eq!(other.send("GET /v1/feed?creator=wren", "").failure(), (403, "denied"), "{role}");
    }
    assert_eq!(wren.send("GET /v1/feed?after=4", "").failure(), (409, "conflict"));
    for line in ["GET /v1/feed?after=-1", "GET /v1/feed?creator=a:b", "DELETE /v1/objects/$feed%2Fwren"] {
        assert_eq!(wren.send(line, "").failure(), (400, "invalid"), "{line}");
    }
    let said = String::from_utf8(lanternfall().args(["feed", "--post", "sales"]).output().unwrap().stderr).unwrap();
    assert!(said.contains("http://"), "{said}");
}

#[test]
fn a_cursor_that_is_past_the_backup_is_refused_and_the_named_one_skips_no_sale() {
    for sales_in_backup in [0, 2] {
        let (old, _) = open_fair();
        let await_sales = |cluster: &Cluster, after: usize, count: usize| {
            let page = || cluster.ok(1, "GET", &format!("/v1/feed?creator=wren&after={after}"), "");
            wait_for("the sales", || (page()["entries"].as_array().unwrap().len() == count).then_some(()));
        };
        (0..sales_in_backup).for_each(|_| buy(&old, 1));
        let (file, cursor) = (old.dir().join("world.jsonl"), sales_in_backup + 3);
        succeed(command("backup", &old, &file));
        (0..3).for_each(|_| buy(&old, 1));
        await_sales(&old, 0, cursor);

        let new = Cluster::start(4);
        succeed(command("restore", &new, &file));
        for count in [0, 5] {
            (0..count).for_each(|_| buy(&new, 1));
            await_sales(&new, sales_in_backup, count);
            let refused = Visitor::operator(&new, 1).send(&format!("GET /v1/feed?creator=wren&after={cursor}"), "");
            assert_eq!(refused.failure(), (409, "conflict"));
            assert!(refused.message().ends_with(&format!("go on after {sales_in_backup}")), "{refused:?}");
        }
        await_sales(&new, 0, sales_in_backup + 5);
    }
}

#[test]
fn an_emit_for_an_avatar_reaches_only_the_game_server_that_has_it() {
    let (cluster, _) = open_fair();
    let server_of = |region: &str| {
        let made = cluster.ok(1, "POST", "/v1/tokens", json!({ "role": "game", "name": region, "regions": [region] }));
        Visitor::holding(&cluster, 2, made["token"].as_str().unwrap())
    };
    let cleo = Visitor::holding(&cluster, 3, &world::token(&cluster, "creator", "cleo"));
    let [mut fair, mut pier] = ["fair", "pier"].map(|it| server_of(it).watch(&format!("/v1/regions/{it}/watch")));
    let mut overheard = cleo.watch("/v1/regions/fair/watch");
    let mut by_id = cleo.watch("/v1/watch?ids=fair:vendor,ada,fair:sign");
    [&mut fair, &mut pier, &mut overheard].into_iter().for_each(|events| _ = events.next("synced"));
    assert_eq!(server_of("pier").send("GET /v1/regions/fair/watch", "").failure(), (403, "denied"));

    let sold = json!({ "id": "fair:vendor", "name": "sold", "data": { "buyer": "ada", "coins": 3 }, "to": "ada" });
    buy(&cluster, 1);
    assert_eq!(fair.next("emit"), sold);
    cluster.ok(1, "PUT", "/v1/avatars/ada/region", json!({ "region": "pier" }));
    buy(&cluster, 1);
    assert_eq!(pier.next("emit"), sold);

    for sign in ["fair:sign", "pier:sign"] {
        cluster.ok(1, "PUT", &format!("/v1/objects/{sign}"), json!({ "state": { "says": "closed" } }));
    }
    for events in [&mut fair, &mut pier, &mut overheard, &mut by_id] {
        assert!(!events.names_until(|data| data["state"]["says"] == "closed").contains(&"emit".into()));
    }
}

/// Bug 1701. The emits reach the region through their avatars' shards, so some pass others.
#[test]
fn a_stream_gives_all_of_a_far_objects_emits_and_says_missed_before_each_that_was_passed() {
    let (cluster, _) = open_fair();
    let mailer = "return { mail = function() for n = 1, 60 do world.emit('mail', n, { to = `guest{n}` }) end end }";
    cluster.ok(1, "PUT", "/v1/scripts/mailer", mailer);
    cluster.ok(1, "PUT", "/v1/objects/post:mailer", json!({ "script": "mailer" }));
    for guest in (1..=60).map(|number| format!("guest{number}")) {
        cluster.ok(1, "PUT", &format!("/v1/objects/{guest}"), "{}");
        cluster.ok(1, "PUT", &format!("/v1/avatars/{guest}/region"), json!({ "region": "fair" }));
    }
    let mut stream = Visitor::operator(&cluster, 2).watch("/v1/regions/fair/watch");
    while stream.next("synced")["region"] != "fair" {}
    cluster.ok(1, "POST", "/v1/objects/post:mailer/events/mail", "");
    let mut heard = Vec::new();
    while heard.len() < 60 {
        let number = std::cell::Cell::new(None);
        let names = stream.names_until(|data| {
            number.set(data["data"].as_u64());
            number.get().is_some()
        });
        let is_in_order = heard.iter().all(|earlier| *earlier < number.get());
        assert!(is_in_order || names.contains(&"missed".into()), "{number:?} came after {heard:?}");
        heard.push(number.get());
    }
    heard.sort();
    assert!(heard.into_iter().eq((1..=60).map(Some)));
}

const FAN: &str = r#"
local fan = {}
function fan._init(self)
    self.state.heard = ""
    world.listen("stage:crier", "news", "_hear")
end
function fan._hear(self, event)
    self.state.heard ..= event.args.data
end
function fan._missed(self)
    self.state.heard ..= "?"
end
return fan
"#;

/// `LANTERNFALL_FANS` sets the size of the crowd.
#[test]
fn a_concerts_listeners_hear_every_announcement_in_order_and_are_told_of_a_failover() {
    let mut cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/crier", include_str!("../../../../examples/crier.luau"));
    cluster.ok(1, "PUT", "/v1/scripts/fan", FAN);
    cluster.ok(1, "PUT", "/v1/objects/stage:crier", json!({ "script": "crier" }));
    let count = std::env::var("LANTERNFALL_FANS").map_or(2_000, |count| count.parse().unwrap());
    let fans = Vec::from_iter((0..count).map(|number: usize| format!("row{}:fan{number}", number / 5)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(Client::connect(&cluster.file)).unwrap().with_timeout(PATIENCE);
    for row in fans.chunks(500) {
        let made = row.iter().map(|id| client.create(id, Create { script: Some("fan".into()), ..Create::default() }));
        Vec::from_iter(made).into_iter().for_each(|made| _ = runtime.block_on(made).unwrap());
    }
    let await_all = |has_heard: &dyn Fn(&str) -> bool| {
        for row in fans.chunks(500) {
            wait_for("a row to hear", || {
                let reads = Vec::from_iter(row.iter().map(|id| client.get(id)));
                let mut states = reads.into_iter().map(|read| runtime.block_on(read).map(|it| it.state.to_json()));
                states
                    .all(|state| state.is_ok_and(|state| state["heard"].as_str().is_some_and(has_heard)))
                    .then_some(())
            });
        }
    };
    let owner = cluster.owner(1, "stage:crier");
    let node = cluster.ids().into_iter().find(|node| *node != owner).unwrap();
    let announce = |cluster: &Cluster, letters: &str| {
        for letter in letters.chars() {
            cluster.ok(node, "POST", "/v1/objects/stage:crier/events/announce", json!({ "args": letter }));
        }
    };
    await_all(&|heard| heard.is_empty());
    announce(&cluster, "abcdefghij");
    await_all(&|heard| heard == "abcdefghij");
    cluster.kill(owner);
    await_all(&|heard| heard.ends_with('?'));
    announce(&cluster, "klmnopqrst");
    await_all(&|heard| heard.replace('?', "") == "abcdefghijklmnopqrst");
}
