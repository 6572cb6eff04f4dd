//! `docs/guarantees.md` cannot outlive the tests that it relies on.

use lockstep_store::{Store, absolute_url};

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let crates = Store::open(&absolute_url(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap()).unwrap();
    let files = crates.list("").unwrap().into_iter().filter(|file| file.path.ends_with(".rs"));
    let code: String =
        files.map(|file| String::from_utf8(crates.get(&file.path).unwrap().into()).unwrap()).collect();

    let quoted = include_str!("../../../../docs/guarantees.md").split('`').skip(1).step_by(2);
    let names: Vec<&str> = quoted.filter(|word| word.matches('_').count() > 1).collect();
    assert!(names.len() > 50, "only {names:?} were recognised");
    let missing: Vec<_> = names.iter().filter(|name| !code.contains(&format!("fn {name}("))).collect();
    assert!(missing.is_empty(), "no such tests: {missing:?}");
}
