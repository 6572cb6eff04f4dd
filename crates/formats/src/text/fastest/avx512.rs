//! The commonest line, parsed four at a time with AVX-512: two ids of up to 20 digits, one separator
//! and a bare newline.
//!
//! A first pass notes each *mark*, a byte that is not a digit. Eight marks end the eight ids of four
//! lines, and each id is worked on in its own 64-bit lane, eight digits at a time.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use crate::reader::batch::{BATCH_ROWS, Rows};

/// The bytes that are searched for marks at a time.
const STRETCH_BYTES: usize = 4096;
/// Two lines of the longest ids fit in this, which is as much as one permutation can pick from.
const WINDOW_BYTES: usize = 128;
const MAX_DIGITS: i8 = 20;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("popcnt")
}

/// Parses such lines from the start of `text`, and returns their bytes. It stops up to three lines before
/// any other line or a full batch, and a little before the end of `text`.
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512dq,popcnt")]
pub(super) fn parse_pairs(text: &[u8], separator: u8, rows: &mut Rows) -> usize {
    let expected = cast::<_, [u8; 8]>([[separator, b'\n']; 4]);
    let mut marks = Marks { count: 0, positions: [u8::MAX; _], bytes: [0; _] };
    let (mut start, mut row, mut id_bits) = (0, rows.count, _mm512_setzero_si512());
    let (sources, targets) = (&mut rows.sources[..BATCH_ROWS], &mut rows.targets[..BATCH_ROWS]);
    'text: loop {
        marks.find(&text[start..]);
        if marks.count < 8 {
            break;
        }
        for group in 0..marks.count / 8 {
            if row + 4 > BATCH_ROWS || marks.bytes[group * 8..][..8] != expected {
                break 'text;
            }
            let bounds: &[u8; 9] =
                marks.positions[group * 8..].first_chunk().expect("eight marks were found");
            let line_start = |line: usize| start + usize::from(bounds[2 * line].wrapping_sub(bounds[0]));
            let window = |line| text.get(line_start(line)..)?.first_chunk();
            let Some((first, second)) = window(0).zip(window(2)) else { break 'text };
            let Some(ids) = eight_ids([first, second], bounds) else { break 'text };
            id_bits = _mm512_or_si512(id_bits, ids);
            let ids: [u64; 8] = cast(_mm512_permutexvar_epi64(cast([0u64, 2, 4, 6, 1, 3, 5, 7]), ids));
            sources[row..row + 4].copy_from_slice(&ids[..4]);
            targets[row..row + 4].copy_from_slice(&ids[4..]);
            (start, row) = (line_start(4), row + 4);
        }
    }
    rows.count = row;
    rows.id_bits |= _mm512_reduce_or_epi64(id_bits).cast_unsigned();
    start
}

struct Marks {
    count: usize,
    /// Modulo 256, after a first entry for the byte before the text. Neighbours are under 128 apart, so
    /// their difference is exact.
    positions: [u8; 1 + STRETCH_BYTES],
    bytes: [u8; STRETCH_BYTES],
}

impl Marks {
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512dq,popcnt")]
    fn find(&mut self, text: &[u8]) {
        let mut positions: __m512i = cast(std::array::from_fn::<u8, 64, _>(|index| index as u8));
        let mut count = 0;
        for block in text.as_chunks::<64>().0.iter().take(STRETCH_BYTES / 64) {
            let block: __m512i = cast(*block);
            let marks = _mm512_cmpgt_epu8_mask(digit_values(block), _mm512_set1_epi8(9));
            if marks == 0 {
                break;
            }
            let at_marks = |values| cast::<_, [u8; 64]>(_mm512_maskz_compress_epi8(marks, values));
            self.positions[1 + count..][..64].copy_from_slice(&at_marks(positions));
            self.bytes[count..][..64].copy_from_slice(&at_marks(block));
            count += marks.count_ones() as usize;
            positions = _mm512_add_epi8(positions, _mm512_set1_epi8(64));
        }
        self.count = count;
    }
}

/// The ids between nine marks, if each has 1 to 20 digits and fits in 64 bits. `windows` start at the
/// first and at the fifth id.
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512dq,popcnt")]
fn eight_ids(windows: [&[u8; WINDOW_BYTES]; 2], bounds: &[u8; 9]) -> Option<__m512i> {
    // Fills each lane with the one of eight positions that `picks` names for it.
    let spread = |positions: &[u8], picks: [u8; 8]| {
        _mm512_shuffle_epi8(
            _mm512_set1_epi64(pod_read_unaligned(positions)),
            cast(picks.map(|pick| [pick; 8])),
        )
    };
    let marks_after = spread(&bounds[1..], [0, 1, 2, 3, 4, 5, 6, 7]);
    let last_digits = _mm512_sub_epi8(marks_after, _mm512_set1_epi8(1));
    let digits = _mm512_sub_epi8(last_digits, spread(&bounds[..8], [0, 1, 2, 3, 4, 5, 6, 7]));
    let ends_in_window = _mm512_sub_epi8(last_digits, spread(&bounds[..8], [0, 0, 0, 0, 4, 4, 4, 4]));
    let all_have_at_most = |most: i8| {
        _mm512_cmpge_epu8_mask(_mm512_sub_epi8(digits, _mm512_set1_epi8(1)), _mm512_set1_epi8(most)) == 0
    };

    // The value of the eight digits that come before each id's last `skipped`.
    let eight_digits = |skipped: i8| {
        let distances = _mm512_add_epi8(cast([[8u8, 7, 6, 5, 4, 3, 2, 1]; 8]), _mm512_set1_epi8(skipped));
        let indices = _mm512_sub_epi8(ends_in_window, distances);
        let pick = |window: &[u8; WINDOW_BYTES]| {
            let [low, high]: [__m512i; 2] = cast(*window);
            _mm512_permutex2var_epi8(low, indices, high)
        };
        let text = _mm512_mask_blend_epi64(0xf0, pick(windows[0]), pick(windows[1]));
        let ones = _mm512_maskz_mov_epi8(_mm512_cmple_epu8_mask(distances, digits), digit_values(text));
        let twos = _mm512_maddubs_epi16(ones, _mm512_set1_epi16(1 << 8 | 10));
        let fours = _mm512_madd_epi16(twos, _mm512_set1_epi32(1 << 16 | 100));
        _mm512_add_epi64(_mm512_mul_epu32(fours, _mm512_set1_epi64(10_000)), _mm512_srli_epi64::<32>(fours))
    };
    let low =
        _mm512_add_epi64(eight_digits(0), _mm512_mul_epu32(eight_digits(8), _mm512_set1_epi64(10i64.pow(8))));
    if all_have_at_most(16) {
        return Some(low);
    }
    let high = eight_digits(16);
    let ids = _mm512_add_epi64(low, _mm512_mullo_epi64(high, _mm512_set1_epi64(10i64.pow(16))));
    let high_overflows = _mm512_cmpgt_epu64_mask(high, _mm512_set1_epi64((u64::MAX / 10u64.pow(16)) as i64));
    let sum_overflows = _mm512_cmplt_epu64_mask(ids, low);
    (all_have_at_most(MAX_DIGITS) && high_overflows | sum_overflows == 0).then_some(ids)
}

/// Digits become 0 to 9, and all other bytes something larger.
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512dq,popcnt")]
fn digit_values(text: __m512i) -> __m512i {
    _mm512_sub_epi8(text, _mm512_set1_epi8(b'0' as i8))
}
