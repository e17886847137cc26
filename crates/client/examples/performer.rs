//! Makes the calls that it reads, one to a line, and prints each outcome. The clients' shared cases drive it.

use lanternfall_client::model::protocol::{Key, Op};
use lanternfall_client::model::{Error, Items};
use lanternfall_client::{Call, Client, ClusterFile, Event, Following, Update};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

fn parsed<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).expect("the cases give arguments of the right shape")
}

struct Performer {
    client: Client,
    following: Option<Following>,
}

impl Performer {
    async fn perform(&mut self, call: &str, args: &Value, mut options: Value) -> Result<Value, Error> {
        let (client, text) = (&self.client, |at: usize| args[at].as_str().unwrap_or_default());
        let key = options.as_object_mut().and_then(|options| options.remove("key"));
        let id = text(0);
        Ok(match call {
            "deploy" => json!(client.deploy(id, text(1)).await?),
            "rollback" => json!(client.rollback(id).await?),
            "create" => json!(client.create(id, parsed(&options)).await?),
            "get" => json!(client.get(id).await?),
            "write" => match key {
                Some(key) => {
                    let call = Call::new(id, Op::Write(parsed(&options))).key(Key::Caller(parsed(&key)));
                    client.request(call).await.map(|_| Value::Null)?
                }
                None => json!(client.write(id, parsed(&options)).await?),
            },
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
            "watch" => {
                self.following = Some(client.follow(id));
                Value::Null
            }
            "next" => match self.following.as_mut().expect("a case watches first").next().await? {
                Update::View { object, .. } => json!({ "kind": "view", "object": object }),
                Update::Emit { name, data, .. } => json!({ "kind": "emit", "name": name, "data": data }),
                Update::Missed { .. } => json!({ "kind": "missed" }),
            },
            _ => panic!("no case calls {call}"),
        })
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, token] = &std::env::args().collect::<Vec<_>>()[..] else { Err("give a cluster file and a token")? };
    let client = Client::connect(&ClusterFile::read(file)?.with_token(token)).await?;
    let mut performer = Performer { client, following: None };
    for line in std::io::stdin().lines() {
        let (call, args, options): (String, Value, Value) = serde_json::from_str(&line?)?;
        match performer.perform(&call, &args, options).await {
            Ok(answer) => println!("{}", json!({ "answer": answer })),
            Err(error) => println!("{}", json!({ "error": error })),
        }
    }
    Ok(())
}
