//! This counts the process's calls to folders, so no other test may run beside it.

use std::fs;
use std::ops::ControlFlow;

use lockstep_formats::{Error, Listing, Reader, Weights};
use lockstep_protocol::InputSpec;
use lockstep_store::calls::FOLDER_CALLS;

/// Gives the number of calls so far, including one of its own.
fn calls() -> u64 {
    let _call = FOLDER_CALLS.begin(&"/".into());
    *FOLDER_CALLS.places().keys().last().unwrap()
}

/// Gives how often a reader looks for an input that has gone since it was listed.
fn looks_for(edges: &str) -> u64 {
    let input = InputSpec { edges: edges.into(), ..InputSpec::default() };
    let listing = Listing::list(&input).unwrap();
    let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
    fs::rename(edges, format!("{edges}.away")).unwrap();
    let before = calls();
    let outcome = reader.read(&listing.splits(1)[0], &mut |_| ControlFlow::Continue(()));
    assert!(matches!(outcome, Err(Error::Inaccessible { .. })), "{outcome:?}");
    calls() - before - 1
}

#[test]
#[should_panic(expected = "known bug: the reader has not looked again")]
fn a_prepared_graph_that_vanishes_is_looked_for_again_as_an_edge_file_is() {
    let site = tempfile::tempdir().unwrap();
    let [plain, prepared] = ["plain", "prepared"].map(|name| format!("{}/{name}", site.path().display()));
    fs::write(&plain, "1 2\n").unwrap();
    fs::create_dir(&prepared).unwrap();
    let kept = concat!(env!("CARGO_MANIFEST_DIR"), "/../lockstep/tests/end_to_end/prepared/kept");
    for file in fs::read_dir(kept).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), format!("{prepared}/{}", file.file_name().display())).unwrap();
    }
    assert!(looks_for(&plain) > 10);
    assert!(looks_for(&prepared) > 10, "known bug: the reader has not looked again");
}
