//! Data of varying size, a vertex's own edges and a master step, through `examples/routes.rs`.

#[allow(dead_code, reason = "its `main` runs in its own binary")]
#[path = "../../../examples/routes.rs"]
mod example;

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, thread};

use lockstep::Harness;
use lockstep_protocol::{JobState, JobStatus};

use self::example::Routes;
use crate::support::Storage::Folder;
use crate::support::network_rig::{NetworkRig, Target};
use crate::support::own_programs::{binary, spawn};
use crate::support::{Site, StatusRecorder, graphs};

#[test]
fn a_route_takes_the_short_cut() -> Result<(), String> {
    let harness = Harness::<Routes>::from_options(&[("from", "1"), ("to", "4")])?;
    let report = harness.edges([(1, 2), (2, 3), (3, 4), (1, 3), (4, 5)]).run()?;
    assert_eq!(report.values[&4], [1, 3, 4]);
    assert_eq!((report.supersteps, report.aggregates), (3, vec![0, 0, 1]));
    assert!(report.values[&5].is_empty(), "the master has ended the job");
    Ok(())
}

#[test]
fn the_guide_quotes_the_example_and_its_test_as_they_are() {
    let guide = include_str!("../../../../../docs/programs.md");
    let section = guide.split("\n## ").find(|section| section.starts_with("The rest of the model")).unwrap();
    let code = [include_str!("../../../examples/routes.rs"), include_str!("model.rs")].concat();
    let quotes = Vec::from_iter(section.split("```").filter_map(|block| block.strip_prefix("rust\n")));
    assert_eq!(quotes.len(), 2);
    quotes.iter().for_each(|quote| assert!(code.contains(quote), "{quote}"));
}

#[test]
fn data_of_varying_size_outlive_a_lost_worker_and_the_master_ends_the_job_with_all_messages_counted() {
    let graph = graphs::grid(8, 250).renamed(|id| id * 337 % 2000);
    let to = (8 * 200 + 3) * 337 % 2000;
    let harness = Harness::<Routes>::from_options(&[("from", "0"), ("to", &to.to_string())]).unwrap();
    let expected = harness.edges(graph.0.clone()).run().unwrap();

    let mut rig = NetworkRig::start(Folder, 3);
    rig.network().set_gate_open(false);
    rig.place.site.write("grid.tsv", graph.tsv());
    let line = format!(
        "submit --store store --input grid.tsv --output out --output-format tsv --job-id job --from 0 --to {to} \
         --checkpoint-every 10"
    );
    spawn(&rig.place.site, &binary("routes"), &line).finish().succeeded();
    let statuses = StatusRecorder::of(rig.place.site.store("store"), "job");
    let tick = |_: Option<&JobStatus>| {
        rig.network().tick(1024);
        thread::sleep(Duration::from_millis(10));
    };
    let before = statuses.until_while(tick, |status| status.checkpoint_superstep >= Some(10));
    assert_eq!(before.state, JobState::Running);
    rig.kill("w1", Target::Both);
    rig.network().set_gate_open(true);

    let report = statuses.until(|status| status.state.has_ended());
    assert_eq!((report.state, report.workers.len()), (JobState::Done, 2), "{report:?}");
    assert!(report.supersteps_redone < before.superstep, "{report:?} started over after {before:?}");
    assert_eq!((report.superstep, expected.supersteps), (203, 204));
    assert_eq!((report.messages_sent, report.messages_received), (expected.messages, expected.messages));
    let folder = rig.place.site.store("out");
    let text = |path: &str| String::from_utf8(folder.get(path).unwrap().into()).unwrap();
    let rows: String = folder.list("").unwrap().iter().map(|file| text(&file.path)).collect();
    let parse = |row: &str| {
        let mut ids = row.trim_end_matches('"').split_whitespace().map(|id| id.parse::<u64>().unwrap());
        (ids.next().unwrap(), ids.collect::<Vec<_>>())
    };
    assert!(BTreeMap::from_iter(rows.lines().map(parse)) == expected.values);
}

#[test]
fn long_lists_of_string_ids_are_written_within_the_memory_limit() {
    const LIMIT_MIB: u64 = 96;
    const COPIES: usize = 400;
    let (site, linker) = (Site::new(), "p".repeat(1000));
    site.write("edges.tsv", String::from_iter((0..200).map(|nth| format!("{linker}\tt{nth}\n"))));
    // Among so many others, the vertices that have lists lie in one partition.
    site.write("vertices.tsv", String::from_iter((0..20_000).map(|nth| format!("v{nth}\n"))));
    let line = format!(
        "run --input edges.tsv --vertices vertices.tsv --vertex-column 1 --ids string --no-header --copies {COPIES} \
         --output out --output-format tsv --report report.json --workers 1 --threads 1 --memory {LIMIT_MIB}MiB"
    );
    spawn(&site, &binary("linkers"), &line).finish().succeeded();
    let report = site.report("report.json");
    assert!(report.workers[0].peak_memory_bytes <= LIMIT_MIB << 20, "{report:?}");
    let (rows, list) =
        (fs::read_to_string(site.path("out/part-00000.tsv")).unwrap(), vec![linker; COPIES].join(" "));
    assert_eq!(
        (rows.lines().count(), rows.lines().filter(|row| row.ends_with(&list)).count()),
        (20_201, 200)
    );
}

#[test]
fn with_string_ids_a_list_of_ids_holds_strings_and_no_option_names_a_vertex_by_number() {
    let site = Site::new();
    site.write("edges.tsv", "source\ttarget\n10\t1\n2\t1\n1\t3\nNew York\t3\n");
    let run = |name: &str, more: &str| {
        let line =
            format!("run --input edges.tsv --ids string --output-format tsv --workers 2 --threads 1 {more}");
        spawn(&site, &binary(name), &line).finish()
    };
    run("linkers", "--output out --source 10").succeeded();
    let part = |name: &String| fs::read_to_string(site.path("out").join(name)).unwrap();
    let rows: String = site.names_in("out").iter().map(part).collect();
    let lists = BTreeMap::from_iter(rows.lines().map(|row| row.split_once('\t').unwrap()));
    assert_eq!((lists["1"], lists["3"]), ("10 2", r#""1 ""New York""""#));

    // The string 10 has the number 1.
    run("linkers", "--output other --source 10 --needed 1").exited_with(1, &["the vertex 1 by number"]);
    run("routes", "--output other --from 0 --to 3").exited_with(1, &["\"0\", which is not a vertex"]);
    run("routes", "--output other --from 10 --to 3").succeeded();
}
