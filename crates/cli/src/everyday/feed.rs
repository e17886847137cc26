//! Prints a creator's kept emits, or posts them to a web service. Nodes never dial out, so this command does it for them.

use super::Common;
use super::cursor::{self, Landmark};
use super::uplink::Uplink;
use crate::terminal::{self, warn};
use lanternfall_client::transport;
use lanternfall_model::messages::{FeedEntry, KeyedEntry, KeyedPage};
use lanternfall_model::{Code, Error, limits};
use std::path::{Path, PathBuf};
use std::time::Duration;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall feed --after 120\n  \
                        lanternfall feed --follow --post https://shop.example/sales --cursor sales.cursor")]
pub struct Args {
    /// Begin after this entry [default: at the oldest]
    #[arg(long, value_name = "N")]
    after: Option<u64>,
    // Waits for new entries. Off because the command should end by itself. Turn it on to run it as a service. Not
    // measured. See journal/messages.md.
    /// Go on as new entries come
    #[arg(long, short)]
    follow: bool,
    /// POST each entry here as JSON, in order, and again until the answer is 2xx
    #[arg(long, value_name = "URL", value_parser = web_address)]
    post: Option<Uri>,
    /// Keep the last entry's number in this file, and go on from there next time
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// For operators: whose feed to read
    #[arg(long, value_name = "NAME")]
    creator: Option<String>,
}

fn web_address(text: &str) -> Result<Uri, &'static str> {
    let is_for_web = |url: &Uri| matches!(url.scheme_str(), Some("http" | "https"));
    text.parse().ok().filter(is_for_web).ok_or("it must be a URL that starts with http:// or https://")
}

struct Service {
    url: Uri,
    agent: ureq::Agent,
}

impl Service {
    fn new(url: Uri, timeout: Duration) -> Service {
        let roots = rustls_native_certs::load_native_certs().certs;
        let roots = Vec::from_iter(roots.iter().map(|root| Certificate::from_der(root).to_owned()));
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(transport::crypto());
        // A redirect would turn the POST into a GET, whose success says nothing of the entry.
        let config = ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None);
        Service { url, agent: config.tls_config(tls.build()).timeout_global(Some(timeout)).build().new_agent() }
    }

    async fn post(&self, creator: &str, entry: &KeyedEntry) -> anyhow::Result<()> {
        let key = format!("{creator}-{}", entry.key);
        let request = self.agent.post(&self.url).content_type("application/json").header("Idempotency-Key", key);
        let body = serde_json::to_vec(entry)?;
        let send = move || {
            let mut response = request.send(body)?;
            // Only a connection whose answer has been read can be used again.
            _ = response.body_mut().read_to_vec();
            anyhow::Ok(response.status())
        };
        let status = tokio::task::spawn_blocking(send).await??;
        anyhow::ensure!(status.is_success(), "the answer was {status}");
        Ok(())
    }

    async fn deliver(&self, creator: &str, keyed: &KeyedEntry) {
        let mut pause = POLL_INTERVAL;
        while let Err(failure) = self.post(creator, keyed).await {
            warn(format_args!("entry {} was not taken, and will go again: {failure:#}", keyed.entry.number));
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

/// A follower sits out the cluster's outages.
async fn next_page(uplink: &Uplink<'_>, creator: &str, after: Option<u64>, follows: bool) -> Result<KeyedPage, Error> {
    loop {
        match uplink.client().keyed_feed_of(creator, after, limits::LIST_PAGE as u32).await {
            Err(error) if follows && matches!(error.code, Code::Timeout | Code::Refused | Code::Overloaded) => {
                warn(format_args!("the feed cannot be read just now: {error}"));
                tokio::time::sleep(10 * POLL_INTERVAL).await;
                uplink.renew().await?;
            }
            page => return page,
        }
    }
}

/// Refuses a cursor whose landmark is not in this feed. Where the cursor itself is not, its first page is refused.
async fn check_landmark(
    uplink: &Uplink<'_>,
    creator: &str,
    path: &Path,
    cursor: u64,
    follows: bool,
) -> Result<(), Error> {
    let Some(landmark) = Landmark::beside(path).filter(|landmark| landmark.goes_with(cursor)) else { return Ok(()) };
    let of_another = || {
        Code::Conflict.because("this cursor is of another feed, or another world's: remove its file, or name another")
    };
    if !landmark.is_of(creator) {
        return Err(of_another());
    }
    let found = match next_page(uplink, creator, Some(landmark.number.saturating_sub(1)), follows).await {
        Err(error) if error.code == Code::Expired => return Ok(()),
        Err(error) if error.code == Code::Conflict => None,
        page => page?.entries.into_iter().map(|keyed| keyed.entry).find(|entry| entry.number == landmark.number),
    };
    match found {
        Some(entry) if !landmark.is_at(&entry) => Err(of_another()),
        None if cursor != landmark.number => Err(Code::Conflict.because(format!(
            "the last run may have posted the entries after {cursor}, up to {}, and this feed lacks that one. \
             A restore has undone some of them, and their emits may come again under other keys. \
             Reconcile those that were posted, and then remove {}",
            landmark.number,
            cursor::landmark_path(path).display()
        ))),
        _ => Ok(()),
    }
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let mut after = args.cursor.as_deref().map(cursor::read).transpose()?.flatten().max(args.after);
    let (uplink, service) =
        (Uplink::open(common, Duration::ZERO).await?, args.post.map(|url| Service::new(url, common.timeout())));
    let holder = uplink.client().holder().clone();
    let creator = args.creator.as_deref().or(holder.creator()).unwrap_or(&holder.name);
    if let Some(path) = &args.cursor {
        check_landmark(&uplink, creator, path, after.unwrap_or(0), args.follow).await?;
    }
    let mut may_be_mistyped = after.is_none() && creator != holder.name;
    loop {
        let page = next_page(&uplink, creator, after, args.follow).await?;
        if std::mem::take(&mut may_be_mistyped) && page.entries.is_empty() {
            super::creators::check_known(&uplink.client(), &creator.into(), common).await?;
        }
        // With no cursor, the next run would begin at whatever is the oldest by then, and miss what was dropped in between.
        if let (Some(path), Some(first)) = (&args.cursor, page.entries.first()) {
            let start = *after.get_or_insert(first.entry.number - 1);
            if !path.exists() {
                cursor::save(path, start)?;
            }
        }
        let landmark = page.entries.last().map(|last| Landmark::of(creator, after.unwrap_or(0), &last.entry));
        if let (Some(path), Some(landmark)) = (&args.cursor, &landmark) {
            landmark.save_beside(path)?;
        }
        for entry in &page.entries {
            if let Some(service) = &service {
                service.deliver(creator, entry).await;
            }
            let FeedEntry { number, id, name, data, unix_ms } = &entry.entry;
            common.answer(entry, format!("{number} {} {id} {name} {}", terminal::time(*unix_ms), terminal::json(data)));
            if service.is_none() && terminal::is_output_lost() {
                return Ok(());
            }
        }
        let reached = page.entries.last().map_or(page.last, |keyed| keyed.entry.number);
        if let Some(path) = args.cursor.as_ref().filter(|_| after != Some(reached)) {
            cursor::save(path, reached)?;
            landmark.map_or(Ok(()), |landmark| landmark.finished().save_beside(path))?;
        }
        after = Some(reached);
        if reached >= page.last {
            if !args.follow {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
