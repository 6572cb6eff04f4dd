//! The table of `--pairs`, which borrows the rules for edges and has options of its own.

use std::ops::ControlFlow;

use lockstep_formats::{IdType, Listing, NumberOf, Result, Room};
use lockstep_protocol::{IdTable, Ids, InputSpec};

use crate::support::{Folder, assert_bad_input};

const NO_HEADER: [&str; 2] = ["position:1", "position:2"];

/// Returns how many pairs are in the `text`.
fn count(text: &str, ids: Ids, columns: &[&str]) -> Result<usize> {
    let folder = Folder::new();
    let (url, columns) =
        (folder.write("trips.csv", text).edges, columns.iter().map(|&it| it.into()).collect());
    let pairs = Some(IdTable { url, columns, may_have_weights: false });
    let (input, mut count) = (InputSpec { pairs, ids, ..folder.write("edges.csv", "src,dst\n0,1\n") }, 0);
    let strings = ids.are_strings().then_some::<NumberOf>(&|_| 0);
    Listing::list(&input)?.read_pairs(
        &input,
        (IdType::UNSIGNED, strings),
        Room::default(),
        |sources, _| {
            count += sources.len();
            ControlFlow::Continue(())
        },
    )?;
    Ok(count)
}

#[test]
fn the_advice_for_a_first_line_that_could_be_a_header_reads_the_pairs() {
    for (text, ids) in [("0,1\n2,3\n", Ids::Number), ("ann,eve\nfay,gus\n", Ids::String)] {
        assert_bad_input(
            count(text, ids, &[]),
            &["pass --pair-columns position:1,position:2 if it is a pair"],
        );
        assert_eq!(count(text, ids, &NO_HEADER), Ok(2));
    }
    assert_eq!(count("0,1\n2,3\n", Ids::Number, &["name:0", "name:1"]), Ok(1));
    assert_eq!(count("ann,eve\nfay,gus\n", Ids::String, &["ann", "eve"]), Ok(1));
}

#[test]
fn no_advice_names_an_option_of_the_edges() {
    for text in ["x|y\n0|2\n", "ann,eve\nfay,gus\n", "0,2,1,4\n", "a,b\n0,2\n"] {
        let refusal = count(text, Ids::Number, &[]).unwrap_err().to_string();
        assert!(refusal.contains("--pair-columns"), "{refusal}");
        assert!(!["--columns", "--header", "--no-header"].iter().any(|it| refusal.contains(it)), "{refusal}");
    }
}
