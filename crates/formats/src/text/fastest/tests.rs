//! The fast parsers against the general one, on common lines with a few bytes disturbed.

use std::ops::ControlFlow;

use lockstep_protocol::InputSpec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;
use crate::reader::batch::{BATCH_ROWS, Batch, Weights};
use crate::reader::columns::{Request, Table};
use crate::text::grammar::parse_each_line;
use crate::text::lines::Lines;
use crate::text::top;

/// Bytes that mean something in a line, the digits' neighbours, and a digit with its top bit set.
const DISTURBANCES: &[u8] = b"09 \t,;\r\n.-e#\"/:\0\xb1";

type Parser = fn(&[u8], &Grammar, &mut Rows) -> Result<usize, BadLine>;
/// Sources, targets and the bits of weights, and what the parser has noted of the ids so far.
type Parsed = Vec<([Vec<u64>; 3], (u64, usize))>;

/// The batches, or the error. The first batch has `room` rows to spare, so that its end falls in `text`.
fn parse_all(parser: Parser, text: &[u8], grammar: &Grammar, room: usize) -> Result<Parsed, BadLine> {
    let mut rows = Rows { count: BATCH_ROWS - room, ..Rows::new() };
    let (mut batches, mut start) = (Vec::new(), 0);
    while start < text.len() {
        start += parser(&text[start..], grammar, &mut rows)
            .map_err(|bad| BadLine { start: start + bad.start, ..bad })?;
        if rows.is_full() || start == text.len() {
            let noted = (rows.id_bits, rows.negative_ids);
            let _ = rows.flush(Table::Edges, &mut |batch| {
                let Batch::Edges { sources, targets, weights } = batch else { unreachable!() };
                batches.push(([sources, targets, bytemuck::cast_slice(weights)].map(<[u64]>::to_vec), noted));
                ControlFlow::Continue(())
            });
        }
    }
    Ok(batches)
}

/// Each kind of first line that leads to the fast parsers: without names, and with two, three and more, and reordered.
fn for_each_grammar(delimiter: &str, check: impl Fn(&Grammar)) {
    for first_line in ["1 2 3", "src dst", "src dst weight", "src dst weight seen", "weight dst id src"] {
        for weights in [Weights::Ignored, Weights::Any, Weights::NonNegative] {
            let request = &Request::new(Table::Edges, &InputSpec::default(), weights, None);
            let row = vec!["7"; first_line.split(' ').count()].join(" ");
            let text = format!("{first_line}\n{row}\n").replace(' ', delimiter);
            let grammar = top::read(&mut Lines::of(text.as_bytes()), u64::MAX, "edges", request);
            check(&grammar.ok().flatten().unwrap());
        }
    }
}

/// The delimiter is the first that `text` has.
fn assert_parsers_agree(text: &[u8], room: usize) {
    let delimiter = text.iter().find(|byte| b"\t ,;".contains(byte)).map_or('\t', |&byte| byte.into());
    for_each_grammar(&delimiter.to_string(), |grammar| assert_agree_under(grammar, text, room));
}

fn assert_agree_under(grammar: &Grammar, text: &[u8], room: usize) {
    let mut parsers: Vec<Parser> = vec![parse_some_lines, portable::parse_lines];
    #[cfg(target_arch = "x86_64")]
    if avx2::is_supported() && grammar.columns.are_leading() {
        // SAFETY: the processor has the features.
        parsers.push(|text, grammar, rows| unsafe { avx2::parse_lines(text, grammar, rows) });
    }
    let general: Parser = |text, grammar, rows| {
        parse_each_line(text, rows, |_, _| None, |line, rows| grammar.parse_line(line, rows))
    };
    let expected = parse_all(general, text, grammar, room);
    for parser in parsers {
        let Grammar { request: Request { weights, .. }, header, .. } = grammar;
        assert!(
            parse_all(parser, text, grammar, room) == expected,
            "{weights:?} under {header:?}: {}",
            text.escape_ascii()
        );
    }
}

/// Surrounds `line` with enough plain lines that no parser declines it for being near an end.
fn among_plain_lines(line: &[u8], before: usize) -> Vec<u8> {
    let plain = |count| b"1234567\t7654321\n".repeat(count);
    [&plain(before), line, b"\n", &plain(20)].concat()
}

fn id() -> impl Strategy<Value = u64> + Clone {
    (any::<u64>(), 0..64).prop_map(|(id, shift)| id >> shift)
}

fn weight() -> impl Strategy<Value = String> {
    prop_oneof![
        (id(), 0..20usize).prop_map(|(digits, point)| {
            let mut text = digits.to_string();
            text.insert(point.min(text.len()), '.');
            text
        }),
        id().prop_map(|weight| weight.to_string()),
        (0.0..1e9).prop_map(|weight: f64| format!("{weight:e}")),
    ]
}

fn common_lines() -> impl Strategy<Value = Vec<u8>> {
    let rows = prop::collection::vec((id(), id(), weight()), 1..400);
    let weighted_one_in = select(vec![1, 7, u64::MAX, u64::MAX]);
    (rows, select(vec!['\t', ' ', ',', ';']), select(vec!["\n", "\n", "\r\n"]), weighted_one_in, 0..64u32)
        .prop_map(|(rows, separator, newline, weighted_one_in, shift)| {
            let lines = rows.into_iter().map(|(source, target, weight)| {
                let weight = if source % weighted_one_in == 0 {
                    format!("{separator}{weight}")
                } else {
                    String::new()
                };
                format!("{}{separator}{}{weight}{newline}", source >> (shift / 8), target >> shift)
            });
            lines.collect::<String>().into_bytes()
        })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn fast_parsers_agree_with_the_general_one(
        mut text in common_lines(),
        edits in prop::collection::vec((any::<Index>(), select(DISTURBANCES), any::<bool>()), 0..3),
        room in 1..500usize,
    ) {
        for (index, byte, inserted) in edits {
            let at = index.index(text.len() - 1);
            if inserted { text.insert(at, byte) } else { text[at] = byte }
        }
        assert_parsers_agree(&text, room);
    }
}

#[test]
fn ids_of_every_length_and_around_the_limit_agree_in_every_lane() {
    let around_limit =
        [u128::from(u64::MAX), u128::from(u64::MAX) + 1, 18_449_999_999_999_999_999, 1845 * 10u128.pow(16)];
    let lengths = (0..24).chain([63, 64, 127, 128, 257, 261]);
    let ids = lengths.flat_map(|length| ["9".repeat(length), "1".repeat(length), "0".repeat(length) + "7"]);
    for id in ids.chain(around_limit.map(|id| id.to_string())) {
        for line in
            [format!("{id}\t5"), format!("5\t{id}"), format!("{id}\t{id}\t{id}"), format!("1\t2\t{id}\r3")]
        {
            for before in 4..8 {
                assert_parsers_agree(&among_plain_lines(line.as_bytes(), before), 100);
            }
        }
    }
}

#[test]
fn negative_ids_of_every_length_and_any_byte_among_them_agree() {
    let after_a_negative_id = |line: &[u8]| among_plain_lines(&[b"-1\t2\n", line].concat(), 5);
    let magnitudes = (0..22).map(|length| "7".repeat(length));
    for id in magnitudes.chain([0, (1u64 << 63) - 1, 1 << 63, (1 << 63) + 1].map(|it| it.to_string())) {
        for line in [format!("-{id}\t5"), format!("{id}\t-{id}"), format!("-{id},-{id},-{id}\r")] {
            assert_parsers_agree(&after_a_negative_id(line.as_bytes()), 100);
        }
    }
    let line = *b"-12,-34,5.6";
    for (place, byte) in (0..line.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
        let mut line = line;
        line[place] = byte;
        assert_parsers_agree(&after_a_negative_id(&line), 100);
    }
}

#[test]
fn every_byte_in_every_place_of_a_line_agrees() {
    for delimiter in ["\t", " ", ",", ";"] {
        for line in ["12 34", "12 34 5.6\r", "12 34 5.6 78", "1 2 3 4 5"].map(|it| it.replace(' ', delimiter))
        {
            // The lines around it must have as many fields as the grammar asks, or none would reach it.
            for_each_grammar(delimiter, |grammar| {
                let plain = vec!["1234567"; *grammar.widths.start()].join(delimiter) + "\n";
                let mut text =
                    [plain.repeat(5), line.clone(), "\n".into(), plain.repeat(20)].concat().into_bytes();
                for place in (5 * plain.len()..).take(line.len()) {
                    let original = text[place];
                    for byte in 0..=u8::MAX {
                        text[place] = byte;
                        assert_agree_under(grammar, &text, 100);
                    }
                    text[place] = original;
                }
            });
        }
    }
}

#[test]
fn the_densest_text_fits_the_tables_of_positions() {
    assert_parsers_agree(&b"\n".repeat(10_000), 100);
    assert_parsers_agree(&b"1 2\n".repeat(10_000), 100);
    assert_parsers_agree(&[b"1 2\n".repeat(8), b"\n".repeat(10_000)].concat(), 100);
}
