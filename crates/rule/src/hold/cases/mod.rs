//! Scenarios with a point to make. `tests/model.rs` says what each list must show.

mod circles;
mod mistakes;
mod overlap;
mod questions;

pub use circles::{circles_that_conflict, payments, served_circles};
pub use mistakes::mistakes;
pub use overlap::{beside_a_failure, crowds, older_than_the_line, prizes, visible_overlaps};
pub use questions::{behind_a_question, in_a_clients_order};

use crate::hold::Mistake;
use crate::hold::program::{A, Ask, B, Op, Scenario};

pub struct Case {
    pub name: &'static str,
    /// The case must go wrong with this, unless it is `Mistake::None`.
    pub mistake: Mistake,
    pub scenario: Scenario,
}

/// Any line will do to keep the letter before it from being the last.
const MORE: Op = Op::StopIf;

fn case(name: &'static str, mistake: Mistake, scenario: Scenario) -> Case {
    Case { name, mistake, scenario }
}

fn of(programs: &[&[Op]], clients: &[&[Ask]]) -> Scenario {
    let programs = programs.iter().map(|lines| lines.to_vec()).collect();
    let clients = clients.iter().map(|asks| asks.to_vec()).collect();
    Scenario { programs, clients, patience: 1, ..Scenario::default() }
}

/// One client runs the first program at A.
fn once(programs: &[&[Op]]) -> Scenario {
    of(programs, &[&[Ask::Run(A, 0)]])
}

/// Two clients do.
fn twice(programs: &[&[Op]]) -> Scenario {
    of(programs, &[&[Ask::Run(A, 0)], &[Ask::Run(A, 0)]])
}

/// Two clients run the first two programs at A.
fn rivals(programs: &[&[Op]]) -> Scenario {
    of(programs, &[&[Ask::Run(A, 0)], &[Ask::Run(A, 1)]])
}

/// The same, but the second client first makes these requests.
fn rivals_after(programs: &[&[Op]], first: &[Ask]) -> Scenario {
    of(programs, &[&[Ask::Run(A, 0)], &[first, &[Ask::Run(A, 1)]].concat()])
}

/// One client runs the first program at A, and another the second at B.
fn peers(programs: &[&[Op]]) -> Scenario {
    of(programs, &[&[Ask::Run(A, 0)], &[Ask::Run(B, 1)]])
}

impl Scenario {
    fn plain(self) -> Scenario {
        Scenario { is_plain: true, ..self }
    }

    fn piped(self) -> Scenario {
        Scenario { is_piped: true, ..self }
    }

    fn starting(self, object: usize, program: usize) -> Scenario {
        Scenario { start: Some((object, program)), ..self }
    }

    fn redeployed(self) -> Scenario {
        Scenario { is_redeployed: true, ..self }
    }

    fn guessing(self) -> Scenario {
        Scenario { is_guessing: true, ..self }
    }

    fn impatient(self) -> Scenario {
        Scenario { patience: 0, ..self }
    }

    fn with_coins(self, coins: u8) -> Scenario {
        Scenario { coins, ..self }
    }

    fn with_timeout(self) -> Scenario {
        Scenario { timeouts: 1, ..self }
    }

    fn failing_at(self, object: usize) -> Scenario {
        Scenario { failover: Some(object), lagging: vec![object], ..self }
    }
}
