//! Asks the processor to load memory that will soon be needed. Unlike a read, that does not wait for it.

const LINE_BYTES: usize = 64;
/// The processor fetches the rest of a longer value ahead by itself.
const MOST_BYTES: usize = 12 * LINE_BYTES;
const MOST_LONG_LINES: usize = 64;

#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The places in a queue that its next few pushes will probably fill.
#[inline(always)]
pub fn prefetch_room<T>(queue: &std::collections::VecDeque<T>, pushes: usize) {
    let (front, back) = queue.as_slices();
    let end = if back.is_empty() { front } else { back }.as_ptr_range().end;
    prefetch_bytes(end.cast(), pushes * size_of::<T>());
}

/// The places in a vector that its next few pushes will fill.
#[inline(always)]
pub fn prefetch_spare<T>(vector: &[T], pushes: usize) {
    prefetch_bytes(vector.as_ptr_range().end.cast(), pushes * size_of::<T>());
}

/// For bytes that are about to be searched, by jumps that would each wait, and then copied.
#[inline]
pub(crate) fn prefetch_long(bytes: &[u8]) {
    bytes.iter().step_by(LINE_BYTES).take(MOST_LONG_LINES).for_each(|byte| prefetch_line(byte));
}

/// Any address will do. With no bytes, it is the line that has `start`.
#[inline(always)]
pub fn prefetch_bytes(start: *const u8, bytes: usize) {
    let bytes = bytes.min(MOST_BYTES);
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
    prefetch_line(start.wrapping_add(bytes.saturating_sub(1)));
}

#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn prefetch_line(address: *const u8) {
    // SAFETY: it is only a hint, and cannot fault at any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: the same.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
