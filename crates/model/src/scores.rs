//! A store's numbers in order, as a persistent B-tree whose nodes count what lies below them.
//!
//! The counts find a score's place, and the score at a place, in logarithmic time. Public keys are also counted alone, so
//! that another creator's question never has to pass the private ones. A clone shares all nodes, and a change copies only its path.

use crate::{Name, is_private};
use std::sync::Arc;

/// The most scores in a leaf, and the most children of a branch.
const WIDTH: usize = if cfg!(test) { 8 } else { 32 };

/// The rank of a number, which rises as the number falls, and its key.
pub type Score = (u64, Name);

/// Which keys a question is about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Keys {
    All,
    Public,
}

impl Keys {
    fn have(self, (_, key): &Score) -> bool {
        self == Keys::All || !is_private(key.as_bytes())
    }
}

#[derive(Clone)]
enum Node {
    Leaf(Vec<Score>),
    Branch(Vec<Scores>),
}

#[derive(Clone, Default)]
pub struct Scores {
    /// Parts this subtree from the one before it. The first child of a branch is never asked for its floor.
    floor: Score,
    all: usize,
    public: usize,
    node: Arc<Node>,
}

impl Default for Node {
    fn default() -> Node {
        Node::Leaf(Vec::new())
    }
}

/// The child in which a score belongs.
fn child_for(children: &[Scores], score: &Score) -> usize {
    children[1..].partition_point(|child| child.floor <= *score)
}

/// Takes the upper half, and leaves neither half with room to spare.
fn upper_half<T>(whole: &mut Vec<T>) -> Vec<T> {
    let upper = whole.split_off(whole.len() / 2);
    whole.shrink_to_fit();
    upper
}

/// Packs a level of the tree into the level above it.
fn parents<T>(level: Vec<T>, node: fn(Vec<T>) -> Node) -> Vec<Scores> {
    let (count, mut rest) = (level.len().div_ceil(WIDTH), level.into_iter());
    let mut parent = |left: usize| {
        let width = rest.len() / left;
        Scores::of(node(rest.by_ref().take(width).collect()))
    };
    (1..=count).rev().map(&mut parent).collect()
}

impl Scores {
    /// The node must not be empty.
    fn of(node: Node) -> Scores {
        let (floor, all, public) = match &node {
            Node::Leaf(scores) => (&scores[0], scores.len(), scores.iter().filter(|it| Keys::Public.have(it)).count()),
            Node::Branch(children) => {
                let count = |keys| children.iter().map(|child| child.count(keys)).sum();
                (&children[0].floor, count(Keys::All), count(Keys::Public))
            }
        };
        Scores { floor: floor.clone(), all, public, node: Arc::new(node) }
    }

    pub fn from_sorted(scores: Vec<Score>) -> Scores {
        let mut level = parents(scores, Node::Leaf);
        while level.len() > 1 {
            level = parents(level, Node::Branch);
        }
        level.pop().unwrap_or_default()
    }

    fn count(&self, keys: Keys) -> usize {
        match keys {
            Keys::All => self.all,
            Keys::Public => self.public,
        }
    }

    fn width(&self) -> usize {
        match &*self.node {
            Node::Leaf(scores) => scores.len(),
            Node::Branch(children) => children.len(),
        }
    }

    /// Gives up its upper half if it is too wide.
    fn split(&mut self) -> Option<Scores> {
        if self.width() <= WIDTH {
            return None;
        }
        let upper = Scores::of(match Arc::make_mut(&mut self.node) {
            Node::Leaf(scores) => Node::Leaf(upper_half(scores)),
            Node::Branch(children) => Node::Branch(upper_half(children)),
        });
        self.all -= upper.all;
        self.public -= upper.public;
        Some(upper)
    }

    fn absorb(&mut self, next: Scores) {
        self.all += next.all;
        self.public += next.public;
        match (Arc::make_mut(&mut self.node), Arc::unwrap_or_clone(next.node)) {
            (Node::Leaf(scores), Node::Leaf(more)) => scores.extend(more),
            (Node::Branch(children), Node::Branch(more)) => children.extend(more),
            _ => unreachable!("all leaves lie at one depth"),
        }
    }

    /// The score must not be there yet.
    pub fn insert(&mut self, score: Score) {
        if let Some(upper) = self.insert_below(score) {
            *self = Scores::of(Node::Branch(vec![std::mem::take(self), upper]));
        }
    }

    fn insert_below(&mut self, score: Score) -> Option<Scores> {
        self.all += 1;
        self.public += usize::from(Keys::Public.have(&score));
        match Arc::make_mut(&mut self.node) {
            Node::Leaf(scores) => scores.insert(scores.partition_point(|other| *other < score), score),
            Node::Branch(children) => {
                let at = child_for(children, &score);
                let upper = children[at].insert_below(score)?;
                children.insert(at + 1, upper);
            }
        }
        self.split()
    }

    /// The score must be there.
    pub fn remove(&mut self, score: &Score) {
        self.remove_below(score);
        if let Node::Branch(children) = &*self.node
            && let [only] = &children[..]
        {
            *self = only.clone();
        }
    }

    fn remove_below(&mut self, score: &Score) {
        self.all -= 1;
        self.public -= usize::from(Keys::Public.have(score));
        match Arc::make_mut(&mut self.node) {
            Node::Leaf(scores) => _ = scores.remove(scores.binary_search(score).expect("each number has a score")),
            Node::Branch(children) => {
                let at = child_for(children, score);
                children[at].remove_below(score);
                if children[at].width() < WIDTH / 4 {
                    let first = at.saturating_sub(1);
                    let second = children.remove(first + 1);
                    children[first].absorb(second);
                    if let Some(upper) = children[first].split() {
                        children.insert(first + 1, upper);
                    }
                }
            }
        }
    }

    /// How many scores come before this one, which need not be there.
    pub fn ahead(&self, score: &Score, keys: Keys) -> usize {
        match &*self.node {
            Node::Leaf(scores) => scores.iter().take_while(|it| *it < score).filter(|it| keys.have(it)).count(),
            Node::Branch(children) => {
                let at = child_for(children, score);
                children[..at].iter().map(|child| child.count(keys)).sum::<usize>() + children[at].ahead(score, keys)
            }
        }
    }

    /// At most `limit` scores, after the first `skip`.
    pub fn list(&self, skip: usize, limit: usize, keys: Keys) -> Vec<&Score> {
        let mut listed = Vec::with_capacity(limit.min(self.count(keys).saturating_sub(skip)));
        self.list_into(&mut listed, skip, limit, keys);
        listed
    }

    fn list_into<'a>(&'a self, listed: &mut Vec<&'a Score>, mut skip: usize, limit: usize, keys: Keys) {
        match &*self.node {
            Node::Leaf(scores) => {
                listed.extend(scores.iter().filter(|it| keys.have(it)).skip(skip).take(limit - listed.len()));
            }
            Node::Branch(children) => {
                for child in children {
                    if listed.len() == limit {
                        break;
                    }
                    if skip < child.count(keys) {
                        child.list_into(listed, skip, limit, keys);
                    }
                    skip = skip.saturating_sub(child.count(keys));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format_name;

    /// Checks the widths and counts, on which the logarithmic time rests.
    fn depth(tree: &Scores, least_width: usize) -> usize {
        assert!((least_width..=WIDTH).contains(&tree.width()), "a node is {} wide", tree.width());
        if tree.width() > 0 {
            let counted = Scores::of((*tree.node).clone());
            assert_eq!((tree.all, tree.public), (counted.all, counted.public));
        }
        let Node::Branch(children) = &*tree.node else { return 1 };
        let depths: Vec<_> = children.iter().map(|child| depth(child, WIDTH / 4)).collect();
        assert!(depths.len() > 1 && depths.iter().all(|it| *it == depths[0]));
        depths[0] + 1
    }

    fn assert_matches(tree: &Scores, sorted: &[Score], rng: &mut fastrand::Rng) {
        depth(tree, 0);
        for keys in [Keys::All, Keys::Public] {
            let sorted: Vec<_> = sorted.iter().filter(|it| keys.have(it)).collect();
            assert_eq!(tree.list(0, usize::MAX, keys), sorted);
            for (place, score) in sorted.iter().enumerate() {
                assert_eq!(tree.ahead(score, keys), place);
                let (skip, limit) = (place + rng.usize(..3), rng.usize(..20));
                assert_eq!(tree.list(skip, limit, keys), Vec::from_iter(sorted.iter().copied().skip(skip).take(limit)));
            }
        }
    }

    #[test]
    fn a_tree_and_its_clones_agree_with_a_sorted_list_while_it_grows_and_empties() {
        let (mut tree, mut sorted, mut rng) = (Scores::default(), Vec::<Score>::new(), fastrand::Rng::with_seed(1));
        let mut clones = Vec::new();
        for round in 0..48_000 {
            let is_growing = round / 4_000 % 3 == 0;
            if sorted.is_empty() || rng.u8(..10) < if is_growing { 8 } else { 3 } {
                let score = (rng.u64(..40), format_name!("{}{round}", ["_", "k"][rng.usize(..2)]));
                sorted.insert(sorted.partition_point(|other| *other < score), score.clone());
                tree.insert(score);
            } else {
                let at = [0, sorted.len() - 1, rng.usize(..sorted.len())][rng.usize(..3)];
                tree.remove(&sorted.remove(at));
            }
            if round % 500 == 0 {
                clones.push((tree.clone(), sorted.clone()));
            }
            if round % 7_000 == 0 {
                tree = Scores::from_sorted(sorted.clone());
            }
        }
        assert!(clones.iter().any(|(tree, _)| depth(tree, 0) >= 4));
        clones.iter().for_each(|(tree, sorted)| assert_matches(tree, sorted, &mut rng));
    }

    #[test]
    fn a_tree_is_built_whole_from_a_list_of_any_length() {
        for length in 0..150 {
            let sorted: Vec<Score> = (0..length).map(|rank| (rank, Name::new("k"))).collect();
            assert_matches(&Scores::from_sorted(sorted.clone()), &sorted, &mut fastrand::Rng::with_seed(length));
        }
    }
}
