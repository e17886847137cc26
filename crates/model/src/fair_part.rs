//! Sharing out something that is short.

/// The most that any one may have, if they want these amounts of `size`. What one does not need goes to the others.
/// It is `usize::MAX` if all may have what they want.
pub fn fair_part(wants: impl Iterator<Item = usize>, mut size: usize) -> usize {
    let mut wants = Vec::from_iter(wants);
    if wants.iter().sum::<usize>() > size {
        wants.sort_unstable();
        for (want, left) in wants.iter().zip((1..=wants.len()).rev()) {
            if *want > size / left {
                return size / left;
            }
            size -= want;
        }
    }
    usize::MAX
}
