//! "A game server that has lost an avatar can neither change it nor spend for it."
//!
//! Whatever applies under a stay is from the server of that stay's region, and is in every fresh read that begins after the stay is
//! known to have ended. A stay is handed over once at most, and its server is turned away only if it may have ended.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::workload::border::{Asked, Border, Deed};
use lanternfall_model::presence::Stay;
use lanternfall_model::protocol::{ObjectView, Op, Reply};
use lanternfall_model::{Code, Micros};

fn shows(view: &ObjectView, deed: &Deed) -> bool {
    match deed {
        Deed::Write(field) => view.state.to_json()[field] == 1,
        Deed::Purchase(item) | Deed::Pledge(item) => view.items.count(item.as_bytes()) == 0,
        Deed::Placing | Deed::Read => false,
    }
}

fn placings(border: &Border) -> impl Iterator<Item = &Asked> {
    border.asked.iter().filter(|asked| asked.deed == Deed::Placing)
}

/// The earliest time at which the stay can have ended, and the earliest at which a client knew that it had.
fn end_of(stay: &Stay, border: &Border, cluster: &Cluster, leaving_out: &Asked) -> (Micros, Micros) {
    let own = placings(border).find(|it| it.new_stay(cluster) == Some(stay)).expect("a placing gave it").request;
    let (begun, mut possible, mut known) = (&cluster.requests[own], Micros::MAX, Micros::MAX);
    for placing in placings(border).filter(|it| it.request != own && it.request != leaving_out.request) {
        let request = &cluster.requests[placing.request];
        let is_its_handover = placing.claim.as_ref().is_some_and(|(_, named)| named == stay);
        let (may_end_it, has_ended_it) = match &request.outcome {
            Some(Ok(Reply::Stay(Some(other)))) => (other.number > stay.number, other.number > stay.number),
            Some(Ok(_)) => {
                (request.answered_at >= begun.sent_at, is_its_handover || request.sent_at > begun.answered_at)
            }
            Some(Err(error)) => (matches!(error.code, Code::Timeout | Code::Expired), false),
            None => (true, false),
        };
        possible = if may_end_it { possible.min(request.sent_at) } else { possible };
        known = if has_ended_it { known.min(request.answered_at) } else { known };
    }
    (possible, known)
}

fn check_claim(asked: &Asked, border: &Border, cluster: &Cluster, last: &ObjectView) -> Verdict {
    let (Some((region, stay)), request) = (&asked.claim, &cluster.requests[asked.request]) else { return Ok(()) };
    let (may_have_ended, had_ended) = end_of(stay, border, cluster, asked);
    let code = request.outcome.as_ref().and_then(|outcome| outcome.as_ref().err()).map(|error| error.code);
    let has_applied = if asked.deed == Deed::Placing { code.is_none() } else { shows(last, &asked.deed) };
    match code {
        None => require!(has_applied || matches!(asked.deed, Deed::Pledge(_)), "it was acknowledged, and is lost"),
        Some(Code::Timeout | Code::Expired) => {}
        Some(Code::Overloaded | Code::Refused | Code::Partial) => require!(!has_applied, "it was refused, and applied"),
        Some(Code::Denied | Code::Conflict) => {
            require!(!has_applied, "it was refused, and applied");
            require!(*region != stay.region || may_have_ended <= request.answered_at, "it was refused in its own stay");
        }
        Some(_) => return Err("nothing explains its error".into()),
    }
    // A pledge that is acknowledged stands, whether or not it takes anything later.
    if has_applied || (code.is_none() && border.checks_pledges) {
        require!(*region == stay.region, "it applied under another server's stay");
        require!(request.sent_at <= had_ended, "it was sent after its stay had ended, and applied");
    }
    if !has_applied {
        return Ok(());
    }
    for other in border.asked.iter().filter(|other| other.request != asked.request) {
        let (began, Some(Ok(reply))) = (cluster.requests[other.request].sent_at, cluster.outcome(other.request)) else {
            continue;
        };
        match (reply, &asked.deed) {
            (Reply::Stay(_), Deed::Placing) => require!(other.claim != asked.claim, "{other:?} ended the same stay"),
            (Reply::Object(view), Deed::Write(_) | Deed::Purchase(_) | Deed::Pledge(_)) if began > had_ended => {
                require!(shows(view, &asked.deed), "it applied after {other:?}, which followed the end of its stay")
            }
            _ => {}
        }
    }
    Ok(())
}

/// `stay` is where a read or a backup that began at `since` has the avatar.
fn check_found(stay: Option<&Stay>, since: Micros, border: &Border, cluster: &Cluster) -> Verdict {
    for placing in placings(border).filter(|it| cluster.requests[it.request].answered_at < since) {
        let Some(earlier) = placing.new_stay(cluster).filter(|earlier| stay != Some(earlier)) else { continue };
        let may_have_ended = end_of(earlier, border, cluster, placing).0 < Micros::MAX;
        require!(may_have_ended && stay.is_none_or(|it| it.number > earlier.number), "{stay:?} came after {earlier:?}");
    }
    Ok(())
}

fn present_stay(border: &Border, cluster: &mut Cluster) -> Result<Option<Box<Stay>>, String> {
    match cluster.call(&border.avatar, Op::Stay) {
        Ok(Reply::Stay(stay)) => Ok(stay),
        other => Err(format!("a read of the avatar's stay got {other:?}")),
    }
}

fn stay_in(backup: &Taken, border: &Border) -> Option<Box<Stay>> {
    backup.rows().find(|row| row.id == border.avatar)?.object.stay.clone()
}

pub fn check(border: &Border, cluster: &mut Cluster, backups: &[Taken]) -> Verdict {
    let last = cluster.get(&border.avatar).map_err(|error| error.to_string())?;
    check_found(present_stay(border, cluster)?.as_deref(), Micros::MAX, border, cluster)?;
    for asked in &border.asked {
        let request = &cluster.requests[asked.request];
        let in_order =
            asked.new_stay(cluster).map_or(Ok(()), |it| check_found(Some(it), request.sent_at, border, cluster));
        let verdict = in_order.and(check_claim(asked, border, cluster, &last));
        verdict.map_err(|fault| format!("{asked:?} got {:?}: {fault}", request.outcome))?;
    }
    backups.iter().try_for_each(|backup| check_found(stay_in(backup, border).as_deref(), backup.began, border, cluster))
}

pub fn check_restored(border: &Border, cluster: &mut Cluster, backup: &Taken) -> Verdict {
    let (saved, restored) = (stay_in(backup, border), present_stay(border, cluster)?);
    require!(saved == restored, "the stay {saved:?} has become {restored:?}");
    Ok(())
}
