//! Makes the calls that it reads, one to a line, and prints each outcome. The clients' shared cases drive it.

use lanternfall_client::model::mending::{Mend, entries_in};
use lanternfall_client::model::presence::Placing;
use lanternfall_client::model::protocol::{Key, Op, Supply, Write};
use lanternfall_client::model::space::Frame;
use lanternfall_client::model::{Error, Items, limits, things};
use lanternfall_client::{Call, Client, ClusterFile, Event, Following, RegionStream, RegionUpdate, Update};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::{pin::Pin, time::Duration};

fn parsed<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).expect("the cases give arguments of the right shape")
}

fn outcome_of(outcome: Result<Value, Error>) -> Value {
    outcome.map_or_else(|error| json!({ "error": error }), |answer| json!({ "answer": answer }))
}

enum Stream {
    Objects(Following),
    Region(RegionStream),
    Page(std::vec::IntoIter<Value>),
}

impl Stream {
    async fn next(&mut self) -> Result<Value, Error> {
        Ok(match self {
            Stream::Objects(following) => match following.next().await? {
                Update::View { object, .. } => json!({ "kind": "view", "object": object }),
                Update::Emit { name, data, .. } => json!({ "kind": "emit", "name": name, "data": data }),
                Update::Missed { .. } => json!({ "kind": "missed" }),
            },
            Stream::Region(stream) => match stream.next().await? {
                RegionUpdate::Spawn(object) => json!({ "kind": "spawn", "object": object }),
                RegionUpdate::Delete { id } => json!({ "kind": "delete", "id": id }),
                RegionUpdate::Synced { .. } => json!({ "kind": "synced" }),
                other => json!({ "kind": format!("{other:?}") }),
            },
            Stream::Page(entries) => json!(entries.next()),
        })
    }
}

struct Performer {
    client: Client,
    timeout_ms: u32,
    stream: Option<Stream>,
}

impl Performer {
    async fn perform(&mut self, call: &str, args: &Value, mut options: Value) -> Result<Value, Error> {
        let text = |at: usize| args[at].as_str().unwrap_or_default();
        let [key, stay] = ["key", "stay"].map(|name| options.as_object_mut()?.remove(name));
        let client = stay.map_or(self.client.clone(), |stay| self.client.in_stay(parsed(&stay)));
        let id = text(0);
        Ok(match call {
            "deploy" => json!(client.deploy(id, text(1)).await?),
            "rollback" => json!(client.rollback(id).await?),
            "create" => json!(client.create(id, parsed(&options)).await?),
            "get" => {
                let view = client.get(id).await?;
                json!({ "state": view.state, "version": view.version, "items": view.items.counts(), "properties": view.items.properties(), "owner": things::owner_of(id) })
            }
            "together" => {
                let begun = parsed::<Vec<Vec<Value>>>(args).into_iter().map(|call| self.fork(call));
                json!(futures_util::future::join_all(begun).await)
            }
            "write" => match key {
                Some(key) => {
                    let call = Call::new(id, Op::Write(parsed(&options))).key(Key::Caller(parsed(&key)));
                    client.request(call.timeout_ms(self.timeout_ms)).await.map(|_| Value::Null)?
                }
                None => json!(client.write(id, parsed(&options)).await?),
            },
            "mend" => {
                let [stores, state_version, mint_unique] =
                    ["stores", "state_version", "mint_unique"].map(|name| options[name].clone());
                let write = Write { set: parsed(&options["set"]), ..Write::default() };
                let mend = Mend {
                    supply: Supply { write, ..Supply::default() },
                    entries: entries_in(&parsed(&stores))?,
                    state_version: parsed(&state_version),
                    mint_unique: parsed(&mint_unique),
                    removes_script: false,
                };
                let (version, item) = client.mend(id, mend).await?;
                json!({ "version": version, "item": item })
            }
            "place_thing" => {
                let region = options["region"].as_str();
                client.place_thing(id, text(1), region, parsed(&options["state"])).await?;
                json!(things::thing_id(id, text(1), region)?)
            }
            "pack" => json!(client.pack(id, options["to"].as_str()).await?),
            "store_top" => {
                let skip = parsed::<Option<usize>>(&options["skip"]).unwrap_or(0);
                let entries = client.store_top(id, text(1), parsed(&args[2]), skip).await?;
                entries.iter().map(|(key, value)| json!({ "key": key, "value": value })).collect()
            }
            "store_ahead" => {
                let key = key.as_ref().and_then(Value::as_str);
                json!(client.store_ahead(id, text(1), parsed(&args[2]), key).await?)
            }
            "delete" => client.delete(id).await.map(|_| Value::Null)?,
            "send" => {
                let event = Event {
                    args: parsed(&options["args"]),
                    avatar: parsed(&options["avatar"]),
                    offer: parsed(&options["offer"]),
                };
                let handled = client.event(id, text(1), event).await?;
                json!({ "result": handled.result, "version": handled.version })
            }
            "transfer" => json!(client.transfer(id, text(1), parsed(&args[2]), Items::default()).await?),
            "transfers" => json!(client.transfers(id, parsed(&options["limit"])).await?),
            "top" => json!(client.top(parsed(&options)).await?),
            "traces" => json!(client.traces(parsed(&options)).await?),
            "withdraw" => json!(client.withdraw(id, text(1)).await?),
            "place" => json!(client.place(id, Placing { region: parsed(&args[1]), from: None }).await?),
            "stay" => json!(client.stay(id).await?),
            "frame" => {
                client.frame(id, Frame { number: parsed(&args[1]), positions: parsed(&args[2]) }).await?;
                let mut results = Vec::new();
                for event in options["events"].as_array().into_iter().flatten() {
                    let [object, name] = ["object", "name"].map(|field| parsed::<String>(&event[field]));
                    let outcome = client.event(&object, &name, Event::default()).await;
                    results
                        .push(outcome.map_or_else(|error| json!(error), |handled| json!({ "result": handled.result })));
                }
                json!({ "results": results })
            }
            "newest_frame" => json!(client.newest_frame(id).await?.0),
            "watch" => self.begin(Stream::Objects(client.follow(id))),
            "watch_region" => self.begin(Stream::Region(client.follow_region(id))),
            "feed" => {
                self.begin(Stream::Page(parsed::<Vec<_>>(&json!(client.feed(None, 10).await?.entries)).into_iter()))
            }
            "next" => self.stream.as_mut().expect("a case makes a stream first").next().await?,
            _ => panic!("no case calls {call}"),
        })
    }

    /// A call is queued when its future is first polled.
    fn fork(&self, call: Vec<Value>) -> Pin<Box<dyn Future<Output = Value>>> {
        let mut other = Performer { client: self.client.clone(), timeout_ms: self.timeout_ms, stream: None };
        Box::pin(async move {
            let options = call.get(2).cloned().unwrap_or(json!({}));
            outcome_of(other.perform(&parsed::<String>(&call[0]), &call[1], options).await)
        })
    }

    fn begin(&mut self, stream: Stream) -> Value {
        self.stream = Some(stream);
        Value::Null
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, token, timeout_ms @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        Err("give a cluster file and a token")?
    };
    let mut client = Client::connect(&ClusterFile::read(file)?.with_token(token)).await?;
    let timeout_ms = timeout_ms.first().map_or(Ok(limits::DEFAULT_TIMEOUT_MS), |ms| ms.parse())?;
    client = client.with_timeout(Duration::from_millis(timeout_ms.into()));
    let mut performer = Performer { client, timeout_ms, stream: None };
    for line in std::io::stdin().lines() {
        let (call, args, options): (String, Value, Value) = serde_json::from_str(&line?)?;
        println!("{}", outcome_of(performer.perform(&call, &args, options).await));
    }
    Ok(())
}
