use super::*;

const MIB: usize = 1 << 20;

fn opened(most_bytes: usize) -> Pool {
    let pool = Pool::new();
    pool.is_asked.store(true, Relaxed);
    pool.open(most_bytes);
    pool
}

/// Asks the kernel, and not the pool's own accounts.
fn resident_bytes(pool: &Pool) -> usize {
    resident_bytes_in(pool.region.get().unwrap().clone())
}

/// An array that is filled with one byte, which it checks when it changes or goes.
struct Array<'a> {
    pool: &'a Pool,
    start: *mut u8,
    layout: Layout,
    mark: u8,
}

impl<'a> Array<'a> {
    fn new(pool: &'a Pool, bytes: usize, alignment: usize, mark: u8) -> Array<'a> {
        let layout = Layout::from_size_align(bytes, alignment).unwrap();
        // SAFETY: the size is not 0.
        let start =
            unsafe { if mark.is_multiple_of(2) { pool.alloc_zeroed(layout) } else { pool.alloc(layout) } };
        let array = Array { pool, start, layout, mark };
        assert!(
            start.addr().is_multiple_of(alignment)
                && (!mark.is_multiple_of(2) || array.begins_with(0, bytes))
        );
        array.fill();
        array
    }

    fn fill(&self) {
        // SAFETY: the array has so many bytes.
        unsafe { self.start.write_bytes(self.mark, self.layout.size()) };
    }

    fn begins_with(&self, byte: u8, bytes: usize) -> bool {
        // SAFETY: callers ask only for bytes that have been written.
        let found = unsafe { std::slice::from_raw_parts(self.start, bytes) };
        found[0] == byte && found[1..] == found[..bytes - 1]
    }

    fn resize(&mut self, bytes: usize) {
        // SAFETY: the array is the pool's and has this layout, and the size is not 0.
        self.start = unsafe { self.pool.realloc(self.start, self.layout, bytes) };
        assert!(self.begins_with(self.mark, bytes.min(self.layout.size())));
        self.layout = Layout::from_size_align(bytes, self.layout.align()).unwrap();
        self.fill();
    }
}

impl Drop for Array<'_> {
    fn drop(&mut self) {
        assert!(self.begins_with(self.mark, self.layout.size()));
        // SAFETY: the array is the pool's and has this layout.
        unsafe { self.pool.dealloc(self.start, self.layout) };
    }
}

/// Makes, resizes and drops arrays at random, and shows `each_step` how many bytes they have.
fn churn(pool: &Pool, seed: u64, mut each_step: impl FnMut(usize, usize)) {
    let (mut random, mut arrays) = (fastrand::Rng::with_seed(seed), Vec::new());
    for step in 0..1500 {
        let bytes = random.usize(1..2 * MIB) >> random.u32(..7) | 1;
        let nth = random.usize(..40);
        match (arrays.get_mut(nth), random.bool()) {
            (Some(array), true) => Array::resize(array, bytes),
            (Some(_), false) => drop(arrays.swap_remove(nth)),
            (None, _) => arrays.push(Array::new(pool, bytes, 1 << random.u32(..8), random.u8(1..))),
        }
        each_step(step, arrays.iter().map(|array| array.layout.size()).sum());
    }
}

#[test]
fn arrays_keep_their_bytes_while_threads_share_a_pool_that_fills_and_is_touched_and_closed() {
    let pool = &opened(24 * MIB);
    std::thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || {
                churn(pool, seed, |step, _| match step {
                    1200 => pool.close(),
                    _ => pool.touch_ahead(step * MIB / 20),
                })
            });
        }
    });
    let state = pool.lock();
    assert_eq!(state.as_ref().unwrap().free.best_fit(0).as_ref(), pool.region.get());
}

#[test]
fn a_pool_holds_little_more_than_was_ever_in_use_and_nothing_once_it_is_closed() {
    lockstep_engine::decline_huge_pages();
    for seed in 0..4 {
        let (pool, mut peak_bytes) = (opened(100 * MIB), 0);
        churn(&pool, seed, |_, bytes| {
            // An array that moves is there twice.
            peak_bytes = peak_bytes.max(bytes + 2 * MIB);
            assert!(resident_bytes(&pool) <= peak_bytes + peak_bytes / HOLE_SHARE, "seed {seed}");
        });
        pool.close();
        assert_eq!(resident_bytes(&pool), 0);
    }
}

#[test]
fn arrays_of_any_size_get_the_pages_that_were_touched_ahead_or_freed() {
    lockstep_engine::decline_huge_pages();
    let pool = opened(200 * MIB);
    pool.touch_ahead(50 * MIB);
    assert_eq!(resident_bytes(&pool), 50 * MIB);
    drop(Array::new(&pool, 49 * MIB, 8, 1));
    let small = Vec::from_iter((0..400).map(|_| Array::new(&pool, 100_000, 8, 2)));
    assert!(small.iter().all(|array| pool.region.get().unwrap().contains(&array.start.addr())));
    assert_eq!(resident_bytes(&pool), 50 * MIB);
}

#[test]
fn only_pages_that_are_both_free_and_resident_count_as_idle() {
    lockstep_engine::decline_huge_pages();
    let pool = opened(200 * MIB);
    pool.touch_ahead(50 * MIB);
    let untouched = Layout::from_size_align(100 * MIB, 8).unwrap();
    // SAFETY: the size is not 0, and the array is freed as it was made.
    unsafe { pool.dealloc(pool.alloc(untouched), untouched) };
    let _in_use = Array::new(&pool, 10 * MIB, 8, 1);
    assert_eq!(pool.idle_bytes() as usize, 40 * MIB - page_bytes());
}

#[test]
fn a_pool_that_is_not_the_binarys_allocator_touches_nothing() {
    let pool = Pool::new();
    pool.open(100 * MIB);
    pool.touch_ahead(50 * MIB);
    assert!(pool.region.get().is_none());
}
