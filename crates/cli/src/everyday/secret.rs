//! The way in for `status` and `drain --lost` while too few nodes have started to know which tokens are revoked.

use super::{Common, http::Http};
use lanternfall_model::{Code, Error};
use lanternfall_server::credentials::Credentials;
use serde_json::Value as Json;
use std::path::PathBuf;

/// Where `up` and the manual keep the credentials, beside the cluster's file.
const USUAL_FOLDERS: [&str; 2] = ["credentials", "keys"];

#[derive(clap::Args)]
pub struct Secret {
    /// The cluster's credentials, for when no node can check a token [default: those beside the cluster's file]
    #[arg(long, value_name = "FOLDER")]
    credentials: Option<PathBuf>,
}

impl Secret {
    /// Gives the options and the connection that the nodes accept, and whether those are an operator's.
    pub fn sign_in(&self, common: &Common) -> anyhow::Result<(Common, Http, bool)> {
        let refusal = match common.http()?.probing().get::<Json>("/v1/whoami", &[]) {
            Ok(holder) => return Ok((common.clone(), common.http()?, holder["role"] == "operator")),
            Err(refusal) => refusal,
        };
        if refusal.downcast_ref::<Error>().is_none_or(|error| error.code != Code::Refused) {
            return Err(refusal);
        }
        let credentials = match &self.credentials {
            Some(folder) => Credentials::read(folder)?,
            None => match find_beside(common) {
                Some(credentials) => credentials,
                None => return Err(refusal),
            },
        };
        let common = Common { token: Some(credentials.tokens().nodes()), ..common.clone() };
        // The first refusal says more about a node that is alone, or has no world.
        let overview = common.http()?.probing().get::<Json>("/v1/cluster", &[]).unwrap_or_default();
        let has_world = |node: &Json| {
            node["up"] == true && !node["why_unready"].as_str().is_some_and(|why| why.contains("lanternfall found"))
        };
        match overview["nodes"].as_array().is_some_and(|nodes| nodes.iter().any(has_world)) {
            true => Ok((common.clone(), common.http()?, true)),
            false => Err(refusal),
        }
    }
}

/// Only those that hold the token in use, so that no other token gains their power unasked.
fn find_beside(common: &Common) -> Option<Credentials> {
    let (path, token) = (common.cluster_path().ok()?.canonicalize().ok()?, common.cluster_file().ok()?.token);
    let mut found = USUAL_FOLDERS.iter().filter_map(|folder| Credentials::read(&path.with_file_name(folder)).ok());
    found.find(|credentials| credentials.operator_token().is_ok_and(|own| own == token))
}
