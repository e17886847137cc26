//! What the command line tells its caller when output or answers are lost.

use crate::cluster::{Cluster, lanternfall};
use crate::world::{self, Visitor};
use lanternfall_client::ClusterFile;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

/// `line` is split at spaces. It runs in the cluster's folder.
pub fn command(cluster: &Cluster, line: &str) -> Command {
    let mut command = lanternfall();
    command.args(line.split(' ')).current_dir(cluster.dir()).env("LANTERNFALL_CLUSTER", cluster.path());
    command
}

/// The exit code, and the last line of JSON.
pub fn outcome(command: &mut Command) -> (i32, Value) {
    let output = command.arg("--json").output().unwrap();
    let last = str::from_utf8(&output.stdout).unwrap().lines().last().unwrap_or("null");
    (output.status.code().unwrap(), serde_json::from_str(last).unwrap())
}

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

fn full_disk() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

#[test]
fn a_command_that_cannot_print_does_all_its_work_and_says_so() {
    let cluster = world::start();
    let exit = |line: &str, output: Stdio| command(&cluster, line).stdout(output).output().unwrap().status.code();
    ["a", "b", "c"].iter().for_each(|name| fs::write(cluster.dir().join(format!("{name}.luau")), "return {}").unwrap());
    assert_eq!(exit("deploy a.luau b.luau c.luau", closed_pipe()), Some(4));
    cluster.ok(1, "GET", "/v1/scripts/c", "");

    assert_eq!(exit("transfer nobody ann --give coins=5 --json", full_disk()), Some(1));
    fs::write(cluster.dir().join("a.test.luau"), "test('fails', function() expect(1, 2) end)").unwrap();
    assert_eq!(exit("test a.test.luau", full_disk()), Some(1));

    cluster.ok(1, "POST", "/v1/objects/town:door/events/say", json!({ "args": "hello" }));
    for line in ["watch ann", "list town", "logs --follow", "get ann", "token list"] {
        assert_eq!((exit(line, closed_pipe()), exit(line, full_disk())), (Some(0), Some(4)), "{line}");
    }

    assert_eq!(exit("token rotate 0000000000000000", full_disk()), Some(4));
    let saved = ClusterFile::read(cluster.path()).unwrap().token;
    assert_ne!(saved, cluster.file.token);
    Visitor::holding(&cluster, 1, &saved).get("/v1/whoami");
}

/// Passes each request on to node 1, waits for its answer, and hangs up. After a `POST` it first calls `settle`. Returns its URL.
fn answer_losing_proxy(cluster: &Cluster, settle: impl Fn() + Send + 'static) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.node(1).http.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for caller in listener.incoming().map(Result::unwrap) {
            let (mut upstream, mut method) = (TcpStream::connect(&node).unwrap(), [0; 4]);
            let is_post = caller.peek(&mut method).is_ok() && &method == b"POST";
            let (mut from, mut to) = (caller.try_clone().unwrap(), upstream.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            upstream.read_exact(&mut [0]).unwrap();
            if is_post {
                settle();
            }
            caller.shutdown(Shutdown::Both).unwrap();
        }
    });
    url
}

/// Waits until the node at this URL refuses the token.
fn await_refusal(node: &str, token: &str) {
    crate::cluster::wait_for("the token to end", || {
        let answer = ureq::get(format!("{node}/v1/whoami")).header("authorization", format!("Bearer {token}"));
        matches!(answer.config().proxy(None).build().call(), Err(ureq::Error::StatusCode(401))).then_some(())
    });
}

#[test]
fn a_change_whose_answer_is_lost_is_in_doubt_or_gets_its_real_outcome() {
    let cluster = world::start();
    let (proxy, node) = (answer_losing_proxy(&cluster, || ()), cluster.node(1).http.clone());
    let through = |urls: &[&str], line: &str| {
        let nodes = Vec::from_iter(urls.iter().map(|http| json!({ "id": 1, "http": http, "address": "" })));
        let file = json!({ "token": cluster.file.token, "nodes": nodes });
        fs::write(cluster.dir().join("lossy.json"), file.to_string()).unwrap();
        let (exit, answer) = outcome(&mut command(&cluster, &format!("{line} --cluster lossy.json")));
        // A token that has ended itself cannot ask again.
        if exit == 3 && !line.ends_with(" 0000000000000000") {
            let (_, key) = answer["error"]["message"].as_str().unwrap().split_once("--key ").expect("a key is named");
            let again = format!("{line} --key {key} --token {}", cluster.file.token);
            assert_eq!(outcome(&mut command(&cluster, &again)).0, 0, "{line}");
        }
        (exit, answer["error"]["code"].as_str().unwrap_or("done").to_owned())
    };
    let is_live = |token: &str| Visitor::holding(&cluster, 1, token).send("GET /v1/whoami", "").status == 200;
    let (in_doubt, done) = ((3, "timeout".to_owned()), (0, "done".to_owned()));
    for (urls, told, script) in [(&[&*proxy][..], &in_doubt, "door"), (&[&*proxy, &*node], &done, "stall")] {
        let count = || cluster.ok(1, "GET", "/v1/tokens", "")["tokens"].as_array().unwrap().len();
        let before = count();
        assert_eq!((&through(urls, "token game north"), count()), (told, before + 1));
        assert_eq!((&through(urls, "token recover credentials"), count()), (told, before + 2));
        for action in ["rotate", "revoke"] {
            let old = world::token(&cluster, "game", "south");
            // A whole token is checked first, which takes an answer.
            let named = if told == &done { &old } else { old.rsplit('.').nth(1).unwrap() };
            assert_eq!((&through(urls, &format!("token {action} {named}")), is_live(&old)), (told, false));
        }
        assert_eq!(&through(urls, &format!("scripts --delete {script}")), told);
        assert_eq!(Visitor::operator(&cluster, 1).send(&format!("GET /v1/scripts/{script}"), "").status, 404);
    }
    assert_eq!(through(&[&proxy], "token list"), (1, "refused".into()));
    let kept = world::token(&cluster, "game", "south");
    assert_eq!((through(&[&proxy], &format!("token revoke {kept}")), is_live(&kept)), ((1, "refused".into()), true));
    // The second try gets 401, because the first has applied. A rotation is answered before the old token has ended
    // everywhere, so this proxy hangs up only then.
    let (url, token) = (node.clone(), cluster.file.token.clone());
    let proxy = answer_losing_proxy(&cluster, move || await_refusal(&url, &token));
    assert_eq!(through(&[&proxy, &node], "token rotate 0000000000000000"), in_doubt);
    assert!(!is_live(&cluster.file.token));
    // As if a balancer had repeated it.
    assert_eq!(through(&[&node], "token rotate 0000000000000000"), in_doubt);
}

/// The next caller that does not only ask whether its token is good. Those are told that it is.
fn accept_past_token_test(listener: &TcpListener) -> TcpStream {
    loop {
        let (mut caller, mut head) = (listener.accept().unwrap().0, [0; 14]);
        if caller.peek(&mut head).is_ok() && &head != b"GET /v1/whoami" {
            return caller;
        }
        _ = caller.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}");
        _ = std::io::copy(&mut caller, &mut std::io::sink());
    }
}

/// Passes one request on to node 1, and its answer back between the two steps. Returns its URL.
fn stepping_proxy(cluster: &Cluster, steps: [Box<dyn FnOnce() + Send>; 2]) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.node(1).http.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let ([before, after], mut caller) = (steps, accept_past_token_test(&listener));
        let mut upstream = TcpStream::connect(&node).unwrap();
        let (mut from, mut to) = (caller.try_clone().unwrap(), upstream.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        let answer = read_to_brace(&mut upstream);
        before();
        _ = caller.write_all(&answer).and_then(|()| {
            after();
            std::io::copy(&mut upstream, &mut caller)
        });
    });
    url
}

/// All that has come, once a JSON body has begun to end.
fn read_to_brace(connection: &mut TcpStream) -> Vec<u8> {
    let (mut all, mut bytes) = (Vec::new(), [0; 4096]);
    while !all.contains(&b'}') {
        let count = connection.read(&mut bytes).unwrap();
        assert!(count > 0, "it hung up");
        all.extend(&bytes[..count]);
    }
    all
}

/// Bug 2005.
#[test]
fn a_token_that_ends_itself_hears_its_slow_answer_though_a_later_try_is_refused() {
    let cluster = world::start();
    // A busy machine can keep the slow try silent for the 5 s after which it is dropped. The bug gives up after 3.
    crate::cluster::wait_for("the real outcome", || {
        let (token, (refused, heard)) = (world::token(&cluster, "operator", "deputy"), std::sync::mpsc::channel());
        let wait = move || _ = heard.recv().map(|()| thread::sleep(Duration::from_millis(300)));
        let slow = stepping_proxy(&cluster, [Box::new(wait), Box::new(|| {})]);
        let quick = stepping_proxy(&cluster, [Box::new(|| {}), Box::new(move || _ = refused.send(()))]);
        let nodes = [slow, quick].map(|http| json!({ "id": 1, "http": http, "address": "" }));
        fs::write(cluster.dir().join("slow.json"), json!({ "token": token, "nodes": nodes }).to_string()).unwrap();
        let id = token.rsplit('.').nth(1).unwrap();
        let began = Instant::now();
        let told = outcome(&mut command(&cluster, &format!("token revoke {id} --cluster slow.json --timeout-ms 6000")));
        let has_run_out = told.0 == 3 && began.elapsed() >= Duration::from_secs(5);
        (!has_run_out).then(|| assert_eq!(told, (0, json!({ "revoked": [id] }))))
    });
}

fn turn_away(caller: &mut TcpStream) {
    let body = json!({ "error": { "code": "overloaded", "message": "too many requests wait" } }).to_string();
    let head = format!("HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Length: {}", body.len());
    write!(caller, "{head}\r\n\r\n{body}").unwrap();
}

/// A balancer that holds a copy of the one request that it takes, and passes on another node's refusal.
fn copy_keeping_balancer() -> (String, thread::JoinHandle<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let keep = move || {
        let mut caller = accept_past_token_test(&listener);
        let copy = read_to_brace(&mut caller);
        turn_away(&mut caller);
        copy
    };
    (url, thread::spawn(keep))
}

/// Bug 3502.
#[test]
fn a_change_of_which_a_balancer_has_kept_a_copy_is_not_called_refused() {
    let (cluster, (url, copy)) = (world::start(), copy_keeping_balancer());
    let file = json!({ "token": cluster.file.token, "nodes": [{ "id": 1, "http": url, "address": "" }] });
    fs::write(cluster.dir().join("balanced.json"), file.to_string()).unwrap();
    let (exit, told) = outcome(&mut command(&cluster, "token game north --cluster balanced.json --timeout-ms 4000"));
    let mut node = TcpStream::connect(cluster.node(1).http.replace("http://", "")).unwrap();
    node.write_all(&copy.join().unwrap()).unwrap();
    node.read_exact(&mut [0]).unwrap();
    let made = || {
        let listed = cluster.ok(1, "GET", "/v1/tokens", "");
        listed["tokens"].as_array().unwrap().iter().filter(|token| token["name"] == "north").count()
    };
    assert_eq!((exit, &told["error"]["code"], made()), (3, &json!("timeout"), 1), "{told}");
    let (cause, key) = told["error"]["message"].as_str().unwrap().split_once("--key ").unwrap();
    assert!(cause.contains("too many requests wait"), "{cause}");
    assert_eq!((outcome(&mut command(&cluster, &format!("token game north --key {key}"))).0, made()), (0, 1));
}

/// Bug 4500.
#[test]
fn a_command_asks_again_when_every_node_has_turned_it_away() {
    let cluster = world::start();
    for line in ["token game north", "token list"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let nodes = [json!({ "id": 1, "http": format!("http://{}", listener.local_addr().unwrap()), "address": "" })];
        let file = json!({ "token": cluster.file.token, "nodes": nodes });
        fs::write(cluster.dir().join("busy.json"), file.to_string()).unwrap();
        let node = cluster.node(1).http.replace("http://", "");
        thread::spawn(move || {
            for (number, mut caller) in listener.incoming().map(Result::unwrap).enumerate() {
                if number < 3 {
                    caller.read_exact(&mut [0]).unwrap();
                    turn_away(&mut caller);
                    _ = std::io::copy(&mut caller, &mut std::io::sink());
                } else {
                    let upstream = TcpStream::connect(&node).unwrap();
                    crate::doubts::pump(caller.try_clone().unwrap(), upstream.try_clone().unwrap(), |_| true);
                    crate::doubts::pump(upstream, caller, |_| true);
                }
            }
        });
        let (exit, told) = outcome(&mut command(&cluster, &format!("{line} --cluster busy.json --timeout-ms 60000")));
        assert_eq!(exit, 0, "{line}: {told}");
    }
}

#[tokio::test]
async fn deleting_a_script_as_an_object_is_refused_and_does_nothing() {
    let cluster = world::start();
    let (exit, told) = outcome(&mut command(&cluster, "delete $script/operator/door"));
    assert_eq!((exit, &told["error"]["code"]), (1, &json!("invalid")));
    let by_the_library = crate::library::connect(&cluster.file).await.delete("$script/operator/door").await;
    assert_eq!(by_the_library.unwrap_err().code.as_str(), "invalid");
    let over_http = Visitor::operator(&cluster, 1).send("DELETE /v1/objects/%24script%2Foperator%2Fdoor", "");
    assert_eq!(over_http.failure(), (400, "invalid"));
    cluster.ok(1, "GET", "/v1/scripts/door", "");
}

#[test]
fn a_key_means_the_same_over_http_and_on_the_command_line() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let brief = operator.get("/v1/objects/ann/key")["key"].as_str().unwrap().to_owned();
    for key in [brief, "order-7".into(), "k".repeat(999)] {
        let first = operator.keyed(&key).send("PATCH /v1/objects/ann", json!({ "mint": { "gems": 1 } })).ok();
        let (exit, again) = outcome(&mut command(&cluster, &format!("write ann --mint gems=1 --key {key}")));
        assert_eq!((exit, &again["version"]), (0, &first["version"]), "{key}");
    }
    assert_eq!(outcome(command(&cluster, "write ann --mint gems=1 --key").arg("")).0, 2);
    assert_eq!(operator.get("/v1/objects/ann")["items"]["gems"], 3);
}

#[test]
fn a_timeout_names_the_key_that_settles_it() {
    let cluster = world::start();
    let gated = "return { pass = function(self)
        self.state.passes = (self.state.passes or 0) + 1
        repeat world.sleep(20) until self.state.open
    end }";
    cluster.ok(1, "PUT", "/v1/scripts/gated", gated);
    cluster.ok(1, "PUT", "/v1/objects/town:gate", json!({ "script": "gated" }));
    // On a busy machine, a try can end before anything is sent.
    let timeout = crate::cluster::wait_for("a try to be sent", || {
        Some(outcome(&mut command(&cluster, "send town:gate pass --timeout-ms 1000"))).filter(|(exit, _)| *exit != 1)
    });
    let key = timeout.1["error"]["message"].as_str().unwrap().split_once("--key ").unwrap().1;
    assert_eq!(timeout.0, 3);
    cluster.ok(1, "PATCH", "/v1/objects/town:gate", json!({ "set": { "open": true } }));
    assert_eq!(outcome(&mut command(&cluster, &format!("send town:gate pass --timeout-ms 30000 --key {key}"))).0, 0);
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/town:gate", "")["state"]["passes"], 1);
}
