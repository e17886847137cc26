//! Keeps one part of a restore in step with the others, through the cluster that they fill.

use crate::everyday::backup::{PATIENCE, call, on_a_thread, unexpected};
use crate::everyday::http::Http;
use crate::terminal::warn;
use anyhow::{Result, bail, ensure};
use lanternfall_client::Client;
use lanternfall_model::archive::{Answer, Ask, Attendance, Part, Stage};
use lanternfall_model::backup::{Backup, CLAIMED, may_pass};
use lanternfall_model::{Code, Error, Map};
use std::time::{Duration, Instant};
use tokio::sync::watch;

const INTERVAL: Duration = Duration::from_millis(50);
const TIMEOUT_MS: u32 = 5_000;
/// A longer wait is mentioned.
const QUIET: Duration = Duration::from_secs(5);

/// Each part with its silence in milliseconds, and whether the restore has finished.
type Heard = Result<(Vec<(Attendance, u32)>, bool), Error>;

pub struct Meeting {
    client: Client,
    http: Http,
    own: watch::Sender<Attendance>,
    heard: watch::Receiver<Heard>,
    /// The run of each part that has read its files. No other can take its place once the restore has begun.
    runs: Map<u16, u64>,
}

async fn attend(client: &Client, attendance: Attendance) -> Heard {
    let reply = client.request(call(&CLAIMED, Backup::Archive(Ask::Attend(attendance)), TIMEOUT_MS)).await?;
    let Some(Answer::Attendance { parts, is_restored }) = Answer::of(reply) else { return Err(unexpected()) };
    Ok((parts, is_restored))
}

impl Meeting {
    /// From now on the others can tell that this part is alive.
    pub async fn join(client: &Client, http: Http, take: u64, part: Part) -> Result<Meeting> {
        let attendance = Attendance { take, part, run: getrandom::u64()?, ended: Stage::Nothing };
        let first = crate::everyday::backup::patiently(PATIENCE, async || attend(client, attendance).await).await?;
        let ((own, mut latest), (news, heard)) = (watch::channel(attendance), watch::channel(Ok(first)));
        let speaker = client.clone();
        tokio::spawn(async move {
            while !matches!(tokio::time::timeout(INTERVAL, latest.changed()).await, Ok(Err(_))) {
                let attendance = *latest.borrow_and_update();
                match attend(&speaker, attendance).await {
                    Err(error) if may_pass(&error) => {}
                    heard => _ = news.send(heard),
                }
            }
        });
        Ok(Meeting { client: client.clone(), http, own, heard, runs: Map::default() })
    }

    /// Waits until every part has ended this stage. After the last, a part other than the first waits for the first to finish.
    pub async fn after(&mut self, stage: Stage) -> Result<()> {
        self.own.send_modify(|own| own.ended = stage);
        let own = self.own.borrow().part;
        let awaits_finish = stage == Stage::Started && !own.is_first();
        let (began, mut is_quiet) = (Instant::now(), true);
        let mut heard_at = vec![began; own.count.into()];
        loop {
            let heard = self.heard.borrow_and_update().clone();
            let (parts, is_restored) = match heard {
                Err(error) if awaits_finish && error.code == Code::Denied => return self.await_opening().await,
                heard => heard?,
            };
            if awaits_finish && is_restored {
                return Ok(());
            }
            let mut late = Vec::from_iter(Part::all(own.count));
            for (it, silence_ms) in parts {
                ensure!(it.ended != Stage::Failed, "part {} has failed, and its own error says why", it.part);
                if stage == Stage::Read {
                    self.runs.insert(it.part.number, it.run);
                }
                ensure!(self.runs.get(&it.part.number) == Some(&it.run), "part {} has been run twice", it.part);
                let (at, silence) = (usize::from(it.part.number - 1), Duration::from_millis(silence_ms.into()));
                heard_at[at] = Instant::now().checked_sub(silence).unwrap_or(began).max(heard_at[at]);
                late.retain(|part| *part != it.part || it.ended < stage || (awaits_finish && part.is_first()));
            }
            let Some(first_late) = late.first() else { return Ok(()) };
            if let Some(part) = late.iter().find(|part| heard_at[usize::from(part.number - 1)].elapsed() > PATIENCE) {
                bail!("nothing has been heard of part {part} for a minute");
            }
            if is_quiet && began.elapsed() > QUIET {
                warn(format_args!("waiting for part {first_late}"));
                is_quiet = false;
            }
            ensure!(
                tokio::time::timeout(PATIENCE, self.heard.changed()).await.is_ok(),
                "the cluster has not answered for a minute"
            );
        }
    }

    /// The first part ends the old tokens just before it opens the world, so only a route that needs none can tell.
    async fn await_opening(&self) -> Result<()> {
        let (began, http) = (Instant::now(), self.http.clone());
        on_a_thread(move || {
            while !http.is_world_open() {
                ensure!(began.elapsed() < PATIENCE, "part 1 has ended the old tokens, and has not opened the world");
                std::thread::sleep(INTERVAL);
            }
            Ok(())
        })
        .await
    }

    /// Spares the others their wait.
    pub async fn fail(self) {
        self.own.send_modify(|own| own.ended = Stage::Failed);
        let attendance = *self.own.borrow();
        _ = attend(&self.client, attendance).await;
    }
}
