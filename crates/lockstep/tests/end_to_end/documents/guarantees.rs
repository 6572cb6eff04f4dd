//! `audit/tests.md` cannot outlive the tests and the records that it relies on.

use lockstep_store::{Store, absolute_url};

use crate::support::{Process, Site};

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let crates = Store::open(&absolute_url(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap()).unwrap();
    let files = crates.list("").unwrap().into_iter().filter(|file| file.path.ends_with(".rs"));
    let code: String =
        files.map(|file| String::from_utf8(crates.get(&file.path).unwrap().into()).unwrap()).collect();

    let quoted = include_str!("../../../../../audit/tests.md").split('`').skip(1).step_by(2);
    let names: Vec<&str> = quoted.filter(|word| word.matches('_').count() > 1).collect();
    assert!(names.len() > 50, "only {names:?} were recognised");
    let missing: Vec<_> = names.iter().filter(|name| !code.contains(&format!("fn {name}("))).collect();
    assert!(missing.is_empty(), "no such tests: {missing:?}");
}

#[test]
fn the_kept_records_pass_their_checker_and_one_made_without_fsync_fails() {
    let (site, bench) = (Site::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench"));
    for (record, code, verdict) in [
        ("faults", 0, "8 of 8 jobs pass"),
        ("power-cuts", 0, "12 of 12 jobs pass"),
        ("power-cuts-without-fsync", 1, "0 of 4 jobs pass"),
    ] {
        let mut command = site.program(format!("{bench}/../audit/check"));
        command.arg(format!("{bench}/results/scale/{record}.jsonl.gz"));
        let outcome = Process::spawn(command).finish().exited_with(code, &[]);
        assert_eq!(outcome.stdout.lines().last(), Some(verdict), "{}", outcome.stdout);
    }
}

#[test]
fn the_audits_checker_rejects_a_doctored_record_for_every_promise() {
    let (site, audit) = (Site::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../audit"));
    let mut command = site.program(format!("{audit}/check"));
    command.arg(format!("{audit}/sample.jsonl.gz"));
    let outcome = Process::spawn(command).finish().exited_with(0, &[]);
    for line in [
        "lies that fitted no record: 0; believed: 0",
        "tested by 3 of 25: a job that must fail says why",
        "NOT TESTED: a power cut loses no confirmed file",
    ] {
        assert!(outcome.stdout.contains(line), "{}", outcome.stdout);
    }
}
