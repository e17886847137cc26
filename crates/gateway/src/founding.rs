//! The route that `lanternfall found` repeats. It needs no world, so it goes straight to this node's core.

use crate::caller::{identify_in_doubt, parse_object};
use crate::failure::Answer;
use crate::{STATUS_TIMEOUT, Shared};
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use lanternfall_model::Code;
use lanternfall_model::tokens::TokenRole;
use lanternfall_world::{DRAWN_WORLD_IDS, Founding, slip_among_founders};
use serde::Deserialize;
use tokio::time::timeout;

const BODY_BYTES: usize = 1_024;

#[derive(Deserialize)]
struct Proposal {
    world: u32,
}

/// A blank node has no revocations to hear of, and the core proposes no id for an existing world until its list is current.
pub async fn found(State(gateway): Shared, headers: HeaderMap, body: Body) -> Answer<Json<Founding>> {
    let (holder, _) = identify_in_doubt(&headers, &gateway)?;
    if holder.role != TokenRole::Operator {
        Err(Code::Denied.because(format!("a {} token cannot found a world", holder.role.as_str())))?;
    }
    let body = timeout(STATUS_TIMEOUT, axum::body::to_bytes(body, BODY_BYTES)).await.ok().and_then(Result::ok);
    let proposal = body.and_then(|body| parse_object::<Proposal>(&body).ok());
    let id = proposal.map(|it| it.world).filter(|id| DRAWN_WORLD_IDS.contains(id)).ok_or_else(|| {
        Code::Invalid.because(format!("the body must be {{\"world\": N}}, with a random N in {DRAWN_WORLD_IDS:?}"))
    })?;
    let step = gateway.ask_core(move |core| match slip_among_founders(&core.map().nodes) {
        Some(slip) if core.world().is_blank() => {
            Err(Code::Invalid.because(format!("{slip}. Mend the hosts file, and start the nodes again")))
        }
        _ => Ok(core.found(id)),
    });
    Ok(Json(step.await??))
}
