//! `lanternfall token`: makes, lists, rotates and revokes tokens, and writes the files that clients use.

use super::Common;
use super::doubt::{self, Once, new_key};
use super::http::Http;
use crate::terminal::{is_output_lost, note_lost_file, note_only_reads, say_json, say_table, time, warn};
use anyhow::Context;
use lanternfall_client::ClusterFile;
use lanternfall_gateway::{FOREIGN_TOKEN, claims_of};
use lanternfall_model::presence::Regions;
use lanternfall_model::protocol::Key;
use lanternfall_model::tokens::{TokenHolder, TokenRole};
use lanternfall_model::{Cause, Code, Error};
use lanternfall_server::credentials::Credentials;
use lanternfall_server::files::{check_writable, write_private};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  export LANTERNFALL_TOKEN=$(lanternfall token creator mia)
  lanternfall token game north --regions 'north-*' --client-file north.json
  lanternfall token rotate 0000000000000000")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    pub(super) once: Once,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token for a creator, who has their own scripts, objects and logs
    Creator {
        #[command(flatten)]
        new: New,
        /// Make objects only in these regions, like 'wren-*,plaza' [default: in every region, which is for staff]
        #[arg(long, value_name = "PATTERNS", value_delimiter = ',')]
        regions: Option<Vec<String>>,
    },
    /// Make a token for a game server, which speaks for avatars
    Game {
        #[command(flatten)]
        new: New,
        /// Reach only these regions and the avatars in them, like 'north-*,plaza' [default: every object and avatar]
        #[arg(long, value_name = "PATTERNS", value_delimiter = ',')]
        regions: Option<Vec<String>>,
    },
    /// Make a token for a login service, which makes avatars and places them in regions
    Login(New),
    /// Make a token that may do anything
    Operator(New),
    /// Make a token that can only read /metrics
    Metrics(New),
    /// Print the live tokens' ids, holders and makers
    List,
    /// Replace a token with a new one for the same holder. The tokens that it made keep working
    Rotate {
        /// The token or its id. If it is the one in the cluster's file, that file is rewritten
        target: String,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// End a token and all that were made with it, except the one that you are using
    Revoke {
        /// The token or its id, or `unlisted` for all that are older than the list
        target: String,
    },
    /// Make an operator token when none is left, and write it to the credentials folder and the cluster's file
    Recover {
        /// The folder that holds cluster.secret
        credentials: PathBuf,
    },
}

#[derive(clap::Args)]
struct New {
    /// Who will hold it
    name: String,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
struct Delivery {
    /// Also write a cluster file that holds only the new token, the nodes' addresses and their authority
    #[arg(long, value_name = "FILE")]
    client_file: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct Made {
    pub token: String,
    pub id: String,
}

pub async fn run(Args { action, once }: Args, common: &Common) -> anyhow::Result<()> {
    let key = &once.lasting();
    let regions = match &action {
        Action::Game { regions: Some(patterns), .. } | Action::Creator { regions: Some(patterns), .. } => {
            Regions::of(patterns)?
        }
        _ => Regions::UNSCOPED,
    };
    let (role, New { name, delivery }) = match action {
        Action::Creator { new, .. } => (TokenRole::Creator, new),
        Action::Game { new, .. } => (TokenRole::Game, new),
        Action::Login(new) => (TokenRole::Login, new),
        Action::Operator(new) => (TokenRole::Operator, new),
        Action::Metrics(new) => (TokenRole::Metrics, new),
        Action::List => return list(common),
        Action::Rotate { target, delivery } => return rotate(target.trim(), &delivery, key, common),
        Action::Revoke { target } => return revoke(target.trim(), key, common),
        Action::Recover { credentials } => return recover(&credentials, key, common),
    };
    delivery.check(None, common)?;
    let http = common.http()?;
    let made: Made = http
        .post("/v1/tokens", &json!(TokenHolder { role, name: name.into(), regions }), key)
        .map_err(|failure| doubt::naming_in(key, failure))?;
    made.announce(&http, common)?;
    note_unsaved([delivery.write(&made, common)]);
    Ok(())
}

impl Made {
    /// Prints the token, unless it has ended. A key brings back its first outcome, which must not replace a live token.
    fn announce(&self, http: &Http, common: &Common) -> anyhow::Result<()> {
        let before = format!("{:016x}", u64::from_str_radix(&self.id, 16)?.saturating_sub(1));
        if let Ok(page) = http.get::<Page>("/v1/tokens", &[("after", before)])
            && !page.tokens.iter().any(|token| token["id"] == self.id)
        {
            let why = format!("this key made the token {}, which has ended since; use a new key", self.id);
            return Err(Code::Conflict.because(why).into());
        }
        common.answer(self, &self.token);
        Ok(())
    }
}

/// The token has been made, so a file that could not be written must not look like a refusal.
fn note_unsaved(writes: impl IntoIterator<Item = anyhow::Result<()>>) {
    writes.into_iter().filter_map(Result::err).for_each(|failure| note_lost_file(&failure));
}

/// Whether the cluster takes the file's token, if it says.
pub fn is_live(file: ClusterFile, timeout: Duration) -> Option<bool> {
    match Http::new(file, timeout).and_then(|http| http.probing().get::<Json>("/v1/whoami", &[])) {
        Ok(_) => Some(true),
        Err(failure) => is_revoked(&failure).then_some(false),
    }
}

/// Refuses a whole token that is not this cluster's, since its id may be another's here. Says whether it is known to be live.
fn verify(token_or_id: &str, common: &Common) -> anyhow::Result<bool> {
    if claims_of(token_or_id).is_none() {
        return Ok(false);
    }
    let http = Http::new(common.cluster_file()?.with_token(token_or_id), common.timeout())?;
    // It may have ended, or be only for metrics.
    let is_ours = |error: &Error| error.code == Code::Denied && error.message != FOREIGN_TOKEN;
    match http.get::<Json>("/v1/whoami", &[]) {
        Ok(_) => Ok(true),
        Err(failure) if failure.downcast_ref().is_some_and(is_ours) => Ok(false),
        Err(failure) => Err(failure.context("cannot check the token that would end")),
    }
}

fn is_revoked(failure: &anyhow::Error) -> bool {
    failure.downcast_ref::<Error>().is_some_and(|error| *error.cause() == Cause::Revoked)
}

/// A token that has ended itself cannot ask again. Nor can a balancer that repeats its request.
fn with_advice(route: &str, key: &Key, common: &Common, failure: anyhow::Error) -> anyhow::Error {
    let advice = "if your own token no longer works, use `token recover`";
    let is_own = common.cluster_file().is_ok_and(|file| has_route(&file.token, route));
    match failure.downcast_ref::<Error>() {
        Some(Error { code, message, .. }) if *code == Code::Timeout || (is_own && is_revoked(&failure)) => {
            doubt::naming(key, Code::Timeout.because(format!("{message}; {advice}"))).into()
        }
        _ => failure,
    }
}

impl Delivery {
    /// Runs before the change. `ending` is the route of the token that the new one succeeds.
    fn check(&self, ending: Option<&str>, common: &Common) -> anyhow::Result<()> {
        let Some(path) = &self.client_file else { return Ok(()) };
        let is_ending = |token: &str| ending.is_some_and(|it| has_route(token, it)) && verify(token, common).is_ok();
        if ClusterFile::read(path).is_ok_and(|file| !is_ending(&file.token)) {
            anyhow::ensure!(
                !is_operators(path)? && path.canonicalize().ok() != common.cluster_path()?.canonicalize().ok(),
                "{} is the cluster's file or an operator's, whose token would be lost: give --client-file another",
                path.display()
            );
        }
        crate::replacing::check_cluster_file(path)?;
        check_writable(path)
    }

    fn write(&self, made: &Made, common: &Common) -> anyhow::Result<()> {
        let Some(path) = &self.client_file else { return Ok(()) };
        // It held the token that has ended, and has more than a client needs.
        if is_operators(path).unwrap_or(false) {
            return rewrite(path, &made.token);
        }
        // The operator's token may be the one that has just ended, and a metrics token cannot list the nodes.
        let own = common.cluster_file()?;
        let is_for_metrics = claims_of(&made.token).is_some_and(|(holder, _)| holder.role == TokenRole::Metrics);
        let asker = if is_for_metrics { own.clone() } else { own.with_token(&made.token) };
        let file = super::node_lists::for_client(&own, &made.token, &Http::new(asker, common.timeout())?);
        write_private(path, &format!("{file:#}\n"))
    }
}

fn id_of(token_or_id: &str) -> anyhow::Result<String> {
    let id = claims_of(token_or_id).map_or_else(|| token_or_id.into(), |(_, id)| format!("{id:016x}"));
    anyhow::ensure!(!id.is_empty() && id.bytes().all(|byte| byte.is_ascii_alphanumeric()), "give a token or its id");
    Ok(id)
}

/// The path of a token's route.
pub fn route_of(token_or_id: &str) -> anyhow::Result<String> {
    Ok(format!("/v1/tokens/{}", id_of(token_or_id)?))
}

fn has_route(token: &str, route: &str) -> bool {
    route_of(token).is_ok_and(|own| own.eq_ignore_ascii_case(route))
}

#[derive(Deserialize)]
struct Page {
    tokens: Vec<Json>,
    next: Option<String>,
}

pub fn listed(http: &Http) -> anyhow::Result<Vec<Json>> {
    let (mut tokens, mut query) = (Vec::new(), Vec::new());
    loop {
        let page: Page = http.get("/v1/tokens", &query)?;
        tokens.extend(page.tokens);
        let Some(next) = page.next else { return Ok(tokens) };
        query = vec![("after", next)];
    }
}

fn list(common: &Common) -> anyhow::Result<()> {
    note_only_reads();
    let mut tokens = listed(&common.http()?)?;
    tokens.sort_by_key(|token| token["unix_ms"].as_u64());
    if common.json {
        tokens.iter().for_each(say_json);
        return Ok(());
    }
    let row = |token: &Json| {
        let [id, role, name, maker] =
            ["id", "role", "name", "made_by"].map(|it| token[it].as_str().unwrap_or("-").into());
        let regions = Regions::deserialize(&token["regions"]).ok().and_then(|regions| regions.joined());
        let name = if let Some(regions) = regions { format!("{name} ({regions})") } else { name };
        [id, role, name, maker, token["unix_ms"].as_u64().map_or("-".into(), time)]
    };
    say_table(["ID", "ROLE", "NAME", "MADE BY", "MADE AT"], tokens.iter().map(row));
    Ok(())
}

fn revoke(token: &str, key: &Key, common: &Common) -> anyhow::Result<()> {
    let id = id_of(token)?;
    // The register cannot tell whether a token that it does not list was live.
    let (was_live, route) = (verify(token, common)?, route_of(&id)?);
    let answer: Json =
        common.http()?.delete(&route, key).map_err(|failure| with_advice(&route, key, common, failure))?;
    let mut ids = Vec::<String>::deserialize(&answer["revoked"])?;
    if was_live && !ids.contains(&id) {
        ids.push(id);
    } else if ids.is_empty() {
        let why = format!(
            "no live token is listed as {id}: it is mistyped, or was rotated or revoked before; see `token list`. \
             If a token that the list lacks had this id, it has ended"
        );
        return Err(Code::NotFound.because(why).into());
    }
    common.answer(json!({ "revoked": ids }), format_args!("revoked {}", ids.join(", ")));
    Ok(())
}

fn rotate(token: &str, delivery: &Delivery, key: &Key, common: &Common) -> anyhow::Result<()> {
    let (route, path) = (route_of(token)?, common.cluster_path()?);
    verify(token, common)?;
    let in_file = ClusterFile::read(&path)?.token;
    let is_in_file = has_route(&in_file, &route);
    let holder = claims_of(if is_in_file { &in_file } else { token }).map_or(json!({}), |(holder, _)| json!(holder));
    delivery.check(Some(&route), common)?;
    if is_in_file {
        check_writable(&path.canonicalize()?)?;
    }
    let (http, in_use) = (common.http()?, common.cluster_file()?);
    let made: Made = http
        .post(&format!("{route}/rotate"), &holder, key)
        .map_err(|failure| with_advice(&route, key, common, failure))?;
    // First, so that a file that cannot be written does not lose the token.
    made.announce(&http, common)?;
    let saved = if is_in_file { replace_token(&path, &made.token).map(drop) } else { Ok(()) };
    if is_output_lost() && !(is_in_file && saved.is_ok()) {
        warn(format_args!("The old token has ended. Keep this one:\n{}", made.token));
    }
    note_unsaved([saved, delivery.write(&made, common)]);
    wait_until_refused(
        &route,
        if has_route(&in_use.token, &route) { in_use.with_token(&made.token) } else { in_use },
        common,
    )
}

/// A rotation is answered early, so that its new token cannot be lost. To revoke the old one then ends nothing more, and is answered
/// only once no node takes it.
fn wait_until_refused(route: &str, cluster: ClusterFile, common: &Common) -> anyhow::Result<()> {
    let answer = Http::new(cluster, common.timeout()).and_then(|http| http.delete::<Json>(route, &new_key()));
    answer.map(drop).map_err(|failure| {
        let why = format!(
            "the new token works, so keep it. But nodes that are cut off may take the old one until they are back ({failure:#})"
        );
        Code::Timeout.because(why).into()
    })
}

fn recover(folder: &Path, key: &Key, common: &Common) -> anyhow::Result<()> {
    let (credentials, path) = (Credentials::read(folder)?, common.cluster_path()?);
    let http = Http::new(ClusterFile::read(&path)?.with_token(credentials.tokens().nodes()), common.timeout())?;
    let made: Made = http
        .post("/v1/tokens", &json!({ "role": "operator", "name": "operator" }), key)
        .map_err(|failure| doubt::naming_in(key, failure))?;
    made.announce(&http, common)?;
    let saved = if is_operators(&path)? { rewrite(&path, &made.token) } else { Ok(()) };
    note_unsaved([saved, credentials.write_operator_token(&made.token)]);
    Ok(())
}

/// A client's file must never gain an operator's token.
pub fn is_operators(path: &Path) -> anyhow::Result<bool> {
    Ok(claims_of(&ClusterFile::read(path)?.token).is_some_and(|(holder, _)| holder.role == TokenRole::Operator))
}

/// Says where it was written.
pub fn save_operator_token(token: &str, common: &Common) -> anyhow::Result<String> {
    let path = common.cluster_path()?;
    anyhow::ensure!(is_operators(&path)?, "{} is not an operator's file", path.display());
    let beside = if replace_token(&path, token)? { " and the credentials beside it" } else { "" };
    Ok(format!("{}{beside}", path.display()))
}

/// `up` writes the cluster's file anew at each start, from the credentials beside it. Says whether those had the token too.
fn replace_token(path: &Path, token: &str) -> anyhow::Result<bool> {
    let old = ClusterFile::read(path)?.token;
    rewrite(path, token)?;
    let beside = Credentials::read(&path.canonicalize()?.with_file_name("credentials")).ok();
    let beside = beside.filter(|it| it.operator_token().is_ok_and(|token| token == old));
    Ok(beside.map(|credentials| credentials.write_operator_token(token)).transpose()?.is_some())
}

/// Changes a cluster file's token, and nothing else in it.
fn rewrite(path: &Path, token: &str) -> anyhow::Result<()> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut file: Json = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    file["token"] = token.into();
    write_private(&path.canonicalize()?, &format!("{file:#}\n"))
}
