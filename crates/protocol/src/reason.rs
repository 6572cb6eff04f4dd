//! The reasons that jobs give. They may quote an input, so their length and their readers are limited.

const MOST_REASON_BYTES: usize = 8 << 10;

/// Cuts the middle out of a long reason. Its start says what is wrong and where, and its end says what to try.
pub fn abridged(reason: String) -> String {
    const GAP: &str = " … ";
    if reason.len() <= MOST_REASON_BYTES {
        return reason;
    }
    let kept_bytes = (MOST_REASON_BYTES - GAP.len()) / 2;
    let (start, end) =
        (reason.floor_char_boundary(kept_bytes), reason.ceil_char_boundary(reason.len() - kept_bytes));
    [&reason[..start], GAP, &reason[end..]].concat()
}

/// Ends a reason before the first thing that it quotes. Our messages put what they take from a file in double quotes,
/// and the Parquet library's in single ones. All that follows goes too, since a file's name may hold a quote.
pub fn withhold_quotes(reason: &mut String) {
    if let Some(start) = ["\"", " '"].into_iter().filter_map(|quote| reason.find(quote)).min() {
        reason.truncate(reason[..start].trim_end().len());
        reason.push_str(" … (`lockstep status` shows the rest, which may quote a file)");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_reason_keeps_its_start_and_its_end() {
        let reason = abridged(format!("a.csv has {}; pass --columns", "é".repeat(1 << 20)));
        assert!(
            reason.len() <= MOST_REASON_BYTES && reason.starts_with("a.csv") && reason.ends_with("--columns")
        );
    }

    #[test]
    fn a_quote_in_a_files_name_does_not_turn_its_content_into_plain_text() {
        let mut reason = r#"/in/a"b.tsv, line 1: "hunter2" is not a vertex id"#.to_owned();
        withhold_quotes(&mut reason);
        assert!(reason.starts_with("/in/a …") && !reason.contains("hunter2"), "{reason}");
    }
}
