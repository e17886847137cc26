//! Joins calls back that were under way side by side. Each runs whole, in any order that the book allows.

use super::model::Use;
use super::stretches::Window;

type Sibling = (Vec<Use>, Window);

/// What they did, and when the last of them ended.
pub fn join(siblings: impl Iterator<Item = Sibling>) -> Option<Sibling> {
    let mut siblings = Vec::from_iter(siblings);
    siblings.sort_by_key(|(_, window)| *window);
    let window = siblings.iter().map(|it| it.1).reduce(|one, other| (one.0.max(other.0), one.1.max(other.1)))?;
    let mut orders = orders(&Vec::from_iter(&siblings));
    Some((if orders.len() == 1 { orders.remove(0) } else { vec![Use::OneOf(orders)] }, window))
}

fn orders(siblings: &[&Sibling]) -> Vec<Vec<Use>> {
    let Some(first_end) = siblings.iter().map(|(_, (first, last))| *last.max(first)).min() else {
        return vec![Vec::new()];
    };
    let mut all = Vec::new();
    for (at, (uses, _)) in siblings.iter().enumerate().filter(|(_, (_, window))| window.0 <= first_end) {
        for rest in orders(&[&siblings[..at], &siblings[at + 1..]].concat()) {
            let order = [&uses[..], &rest].concat();
            all.extend((!all.contains(&order)).then_some(order));
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::model::State;
    use crate::lines::PEARLS;

    /// One sibling sells a coin and then lacks a pearl. The other gives the last pearl away, at place 9 in the book.
    fn shortage(window: Window) -> (bool, Window) {
        let short = vec![Use::Trade(0, [-1, 0, 0]), Use::Undone(vec![Use::Lacks(PEARLS, 1)])];
        let (uses, window) = join([(short, window), (vec![Use::Trade(1, [0, 0, -1])], (9, 9))].into_iter()).unwrap();
        (State { stock: [1; 3], ..State::default() }.after(&uses).is_ok(), window)
    }

    #[test]
    fn one_whose_last_turn_left_no_note_may_have_ended_last() {
        assert_eq!(shortage((7, 28)), (true, (9, 28)));
    }

    #[test]
    fn one_that_ended_before_its_sibling_cannot_have_seen_it() {
        assert_eq!(shortage((7, 8)), (false, (9, 9)));
    }
}
