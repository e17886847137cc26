use crate::world::{self, PURCHASE, Visitor, metric};
use serde_json::json;

#[test]
fn bad_input_is_refused_with_its_cause_and_harms_no_node() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let deep = format!(r#"{{"set": {{"a": {}{}}}}}"#, "[".repeat(100_000), "]".repeat(100_000));
    let (large_value, large_body) = (json!({ "set": { "a": "x".repeat(100_000) } }).to_string(), " ".repeat(20 << 20));
    let cases = [
        ("PUT /v1/objects/a", "{\"state\": ", 400, "invalid", "EOF"),
        ("PUT /v1/objects/a", "[]", 400, "invalid", "JSON object"),
        ("PUT /v1/objects/a", r#"{"stat": {}}"#, 400, "invalid", "stat"),
        ("PUT /v1/objects/a", r#"{"state": 3}"#, 400, "invalid", "state"),
        ("PUT /v1/objects/a", r#"{"items": {"coins": -1}}"#, 400, "invalid", "coins"),
        ("PUT /v1/objects/a", r#"{"items": {"coins": 1.5}}"#, 400, "invalid", "coins"),
        ("PUT /v1/objects/a", r#"{"items": {"coins": 9007199254740992}}"#, 400, "invalid", "coins"),
        ("PUT /v1/objects/a", r#"{"id": "b"}"#, 400, "invalid", "path"),
        ("PUT /v1/objects/a", r#"{"script": "nothing"}"#, 404, "not_found", "nothing"),
        ("PUT /v1/objects/a%20b", "", 400, "invalid", "a b"),
        ("PUT /v1/objects/a%ff", "", 400, "invalid", "UTF-8"),
        ("GET /v1/objects/%24script%2Foperator%2Fdoor", "", 400, "invalid", "object id"),
        ("GET /v1/objects/ann?max_age_ms=soon", "", 400, "invalid", "max_age_ms"),
        ("GET /v1/objects/ann?timeout_ms=-1", "", 400, "invalid", "timeout_ms"),
        ("GET /v1/objects/ann?timeout_ms=99999999999", "", 422, "limit", "timeout_ms"),
        ("GET /v1/logs?after=nonsense", "", 400, "invalid", "cursor"),
        ("PATCH /v1/objects/ann", r#"{"add": {"n": "1"}}"#, 400, "invalid", "add.n"),
        ("PATCH /v1/objects/ann", &deep, 400, "invalid", "recursion"),
        ("PATCH /v1/objects/ann", &large_value, 422, "limit", "larger"),
        ("PATCH /v1/objects/ann", &large_body, 422, "limit", "larger"),
        ("POST /v1/objects/town:door/events/knock", "", 404, "not_found", "knock"),
        ("POST /v1/transfers", r#"{"from": "ann"}"#, 400, "invalid", "to"),
        ("POST /v1/tokens", r#"{"role": "king", "name": "a"}"#, 400, "invalid", "king"),
        ("POST /v1/tokens", r#"{"role": "creator", "name": "operator"}"#, 400, "invalid", "operator"),
        ("GET /v1/nothing", "", 404, "not_found", "/v1/nothing"),
        ("POST /v1/cluster", "", 405, "invalid", "POST"),
    ];
    for (line, body, status, code, cause) in cases {
        let answer = operator.send(line, body);
        assert_eq!(answer.failure(), (status, code), "{line}: {answer:?}");
        assert!(answer.message().contains(cause), "{line}: {answer:?}");
    }
    assert_eq!(operator.send_bytes("PUT /v1/scripts/latin", b"return '\xe9'").failure(), (400, "invalid"));

    let broken = operator.send("PUT /v1/scripts/broken", "local t = {}\n\nfunction t.go( end\nreturn t");
    assert!(matches!(broken.failure(), (400, "invalid") | (422, "script_error")), "{broken:?}");
    assert!(broken.message().contains(":3:"), "{broken:?}");

    operator
        .send(
            "PUT /v1/scripts/runaway",
            "return { go = function() while true do pcall(function() while true do end end) end end }",
        )
        .ok();
    operator.send("PUT /v1/objects/market:runaway", json!({ "script": "runaway" })).ok();
    assert_eq!(operator.send("POST /v1/objects/market:runaway/events/go", "").failure(), (422, "limit"));

    for node in cluster.ids() {
        let bought = Visitor::operator(&cluster, node).send("POST /v1/objects/market:stall/events/buy", PURCHASE);
        assert_eq!(bought.ok()["result"], node);
    }
    assert!(metric(&cluster, "lanternfall_handlers_run_total") >= 5.0);
    assert!(metric(&cluster, "lanternfall_messages_sent_total") > 0.0);
}

#[test]
fn a_request_that_fills_its_body_with_a_name_is_refused_before_it_is_sent() {
    let cluster = crate::cluster::Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/objects/ann", "");
    let body = format!(r#"{{"script":"{}"}}"#, "x".repeat((1 << 20) - 13));
    let answer = crate::world::Visitor::operator(&cluster, 1).send("PUT /v1/objects/ann/script?timeout_ms=10000", body);
    assert_eq!(answer.failure(), (422, "limit"));
}
