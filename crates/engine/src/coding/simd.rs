//! The vector operations that [the code of the changes](super::levels) needs, and that the compiler does not find by itself.

pub const LANES: usize = 4;

pub type Row = [u64; LANES];

/// Names the lane from which each lane is filled. AVX2 wants the two halves of each.
pub type Order = [[u32; 2]; LANES];

pub const fn from_lane(lane: u32) -> [u32; 2] {
    [2 * lane, 2 * lane + 1]
}

/// The instructions for rows. All implementations give the same bits.
pub trait Simd: Copy {
    fn and(self, a: Row, b: Row) -> Row;
    fn or(self, a: Row, b: Row) -> Row;
    /// These two wrap.
    fn add(self, a: Row, b: Row) -> Row;
    fn subtract(self, a: Row, b: Row) -> Row;
    /// Both shifts give 0 for 64 bits or more.
    fn left(self, row: Row, bits: Row) -> Row;
    fn right(self, row: Row, bits: Row) -> Row;
    fn permute(self, row: Row, order: Order) -> Row;
}

#[derive(Clone, Copy)]
pub struct Portable;

impl Simd for Portable {
    #[inline(always)]
    fn and(self, a: Row, b: Row) -> Row {
        std::array::from_fn(|lane| a[lane] & b[lane])
    }

    #[inline(always)]
    fn or(self, a: Row, b: Row) -> Row {
        std::array::from_fn(|lane| a[lane] | b[lane])
    }

    #[inline(always)]
    fn add(self, a: Row, b: Row) -> Row {
        std::array::from_fn(|lane| a[lane].wrapping_add(b[lane]))
    }

    #[inline(always)]
    fn subtract(self, a: Row, b: Row) -> Row {
        std::array::from_fn(|lane| a[lane].wrapping_sub(b[lane]))
    }

    #[inline(always)]
    fn left(self, row: Row, bits: Row) -> Row {
        std::array::from_fn(|lane| row[lane].unbounded_shl(bits[lane] as u32))
    }

    #[inline(always)]
    fn right(self, row: Row, bits: Row) -> Row {
        std::array::from_fn(|lane| row[lane].unbounded_shr(bits[lane] as u32))
    }

    #[inline(always)]
    fn permute(self, row: Row, order: Order) -> Row {
        order.map(|[half, _]| row[half as usize / 2 % LANES])
    }
}

/// One exists only on a processor that has AVX2.
#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
pub struct Avx2(());

#[cfg(target_arch = "x86_64")]
impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        is_x86_feature_detected!("avx2").then_some(Avx2(()))
    }
}

#[cfg(target_arch = "x86_64")]
macro_rules! by_intrinsics {
    ($($name:ident($second:ty): $intrinsic:ident,)*) => {$(
        #[inline(always)]
        fn $name(self, first: Row, second: $second) -> Row {
            // SAFETY: the processor has AVX2, or `self` would not exist.
            bytemuck::cast(unsafe { std::arch::x86_64::$intrinsic(bytemuck::cast(first), bytemuck::cast(second)) })
        }
    )*};
}

#[cfg(target_arch = "x86_64")]
impl Simd for Avx2 {
    by_intrinsics! {
        and(Row): _mm256_and_si256,
        or(Row): _mm256_or_si256,
        add(Row): _mm256_add_epi64,
        subtract(Row): _mm256_sub_epi64,
        left(Row): _mm256_sllv_epi64,
        right(Row): _mm256_srlv_epi64,
        permute(Order): _mm256_permutevar8x32_epi32,
    }
}
