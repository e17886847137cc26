use crate::world::{self, Visitor};
use serde_json::json;

const TILL: &str = r#"return { pay = function(self, event)
    self.state.n += 1
    if event.args.waits then world.sleep(1) end
    error({ code = event.args.code, message = "no" })
end }"#;

#[test]
fn an_error_that_means_nothing_was_done_is_partial_after_an_effect() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    operator.send("PUT /v1/scripts/till", TILL).ok();
    operator.send("PUT /v1/objects/till", json!({ "script": "till", "state": { "n": 0 } })).ok();
    for (done, (code, status)) in [("overloaded", 429), ("refused", 503), ("stale", 503)].into_iter().enumerate() {
        let pay = |waits| {
            operator.send("POST /v1/objects/till/events/pay", json!({ "args": { "code": code, "waits": waits } }))
        };
        assert_eq!(pay(false).failure(), (status, code));
        assert_eq!(operator.get("/v1/objects/till")["state"]["n"], done);
        assert_eq!(pay(true).failure(), (424, "partial"));
        assert_eq!(operator.get("/v1/objects/till")["state"]["n"], done + 1);
    }
}
