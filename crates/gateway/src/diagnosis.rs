//! `top` and traces, from all nodes, for HTTP callers and for clients of the binary protocol.

use crate::Gateway;
use crate::caller::Caller;
use crate::cost_ring::{CostRing, Ranking};
use crate::failure::Answer;
use crate::gather::{Gathered, Question, to_json};
use crate::logs::creator_for;
use crate::trace_ring::TraceRing;
use axum::Json;
use axum::extract::Query;
use lanternfall_model::diagnosis::{Diagnosis, Top, TopQuery, TraceQuery, Traces};
use lanternfall_model::{Error, Principal, Role};

/// The node pushes each `Output::Sample` and `Output::Trace` here.
#[derive(Default)]
pub struct Recordings {
    pub costs: CostRing,
    pub traces: TraceRing,
}

impl Gateway {
    async fn top(&self, holder: &Principal, query: TopQuery) -> Result<Top, Error> {
        let query = TopQuery { creator: creator_for(holder, query.creator)?, ..query };
        query.check()?;
        let Gathered { ranking, unreachable, .. } = self.gather(&Question::Top(query.clone())).await?;
        let Ranking { mut rows, total_cpu_ms } = ranking;
        rows.truncate(query.limit as usize);
        Ok(Top { rows, seconds: query.seconds, total_cpu_ms, unreachable })
    }

    async fn traces(&self, holder: &Principal, query: TraceQuery) -> Result<Traces, Error> {
        let query = TraceQuery { creator: creator_for(holder, query.creator)?, ..query };
        query.check()?;
        let question = Question::Traces { query, is_operator: holder.role == Role::Operator };
        let Gathered { traces, unreachable, .. } = self.gather(&question).await?;
        Ok(Traces { traces, unreachable })
    }

    /// The answer is in JSON.
    pub async fn diagnose(&self, holder: &Principal, diagnosis: Diagnosis) -> Result<String, Error> {
        Ok(match diagnosis {
            Diagnosis::Top(query) => to_json(&self.top(holder, query).await?),
            Diagnosis::Traces(query) => to_json(&self.traces(holder, query).await?),
        })
    }
}

pub async fn top(caller: Caller, Query(query): Query<TopQuery>) -> Answer<Json<Top>> {
    Ok(Json(caller.gateway.top(&caller.holder, query).await?))
}

pub async fn traces(caller: Caller, Query(query): Query<TraceQuery>) -> Answer<Json<Traces>> {
    Ok(Json(caller.gateway.traces(&caller.holder, query).await?))
}
