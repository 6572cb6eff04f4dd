//! `bench/main-job`, `bench/moves`, `bench/traffic`, `bench/query` and `bench/machines`, run small. No time is asserted.

use std::net::IpAddr;

use serde_json::Value;

use crate::support::{Process, Site, private_address};

/// Returns the trials that the last line lists. The script fails unless it has verified each.
fn trials(script: &str, options: &str) -> Vec<Value> {
    let site = Site::new();
    let mut command = site.program(format!("{}/../../bench/{script}", env!("CARGO_MANIFEST_DIR")));
    command.args(["--binary", env!("CARGO_BIN_EXE_lockstep")]).args(options.split(' '));
    let stdout = Process::spawn(command).finish().succeeded().stdout;
    assert_eq!(site.names_in("tmp"), [""; 0]);
    let result: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    result["trials"].as_array().unwrap().clone()
}

#[test]
fn every_trial_is_reported_with_its_phases_and_memory() {
    // A few iterations could fall between two reports to the coordinator, and be counted as no time.
    let trials = trials(
        "main-job",
        "--kind power-law --scale 10 --workers 2 --iterations 2000 --trials 2 -- --output-format tsv",
    );
    assert_eq!(trials.len(), 2);
    for trial in trials {
        assert_eq!(trial["edges"], 16 << 10);
        for figure in ["load", "compute", "write", "total", "command", "bytes_an_edge"] {
            assert!(trial[figure].as_f64() > Some(0.0), "{trial}");
        }
    }
}

#[test]
fn the_traffic_of_generated_and_of_named_graphs_is_reported() {
    let small = "--workers 3 --trials 1 --iterations 5 --short-iterations 2";
    let generated = trials("traffic", &format!("{small} --scale 14"));
    assert!(generated.iter().map(|trial| &trial["graph"]).eq(["web14", "scrambled14", "kron14"]));
    let named = trials("traffic", &format!("{small} --graph copies=generated:web?scale=10&copies=3"));
    assert_eq!((named.len(), &named[0]["graph"]), (1, &Value::from("copies")));
    for trial in generated.iter().chain(&named) {
        for figure in ["bytes_an_edge_and_iteration", "load", "total"] {
            assert!(trial[figure].as_f64() > Some(0.0), "{trial}");
        }
    }
}

#[test]
fn every_scenario_of_moves_is_reported() {
    let trials = trials("moves", "--scale 12 --workers 2 --trials 1 --iterations 500");
    assert!(trials.iter().map(|trial| &trial["scenario"]).eq(["healthy", "slow", "join", "drain"]));
    assert!(trials.iter().all(|trial| trial["total"].as_f64() > Some(0.0) && trial["moves"].is_u64()));
}

#[test]
fn a_query_is_reported_with_its_supersteps() {
    let supersteps = |options: &str| {
        let options = format!("sssp --kind road --scale 14 --workers 2 --trials 1 {options}");
        trials("query", &options)[0]["supersteps"].as_u64().unwrap()
    };
    assert!(supersteps("--prepared") * 3 < supersteps("-- --strict"));
}

#[test]
fn a_table_of_distances_and_a_route_on_a_kept_graph_are_reported() {
    for (question, job) in [("table", "pairs"), ("route", "kept")] {
        let trials = trials("routes", &format!("{question} --side 60 --ends 5 --workers 2 --trials 1"));
        assert!(trials[0][job]["total"].as_f64() > Some(0.0), "{}", trials[0]);
    }
}

/// On a graph this small, loading and writing may pass unseen, but thousands of iterations cannot.
#[test]
fn the_schedule_of_faults_costs_the_job_workers() {
    let trial = &trials("main-job", "--scale 10 --workers 4 --iterations 20000 --trials 1 --faults")[0];
    assert!(trial["faults"].as_array().unwrap().iter().any(|fault| fault["signal"] == "SIGSTOP"), "{trial}");
    assert!(trial["attempt"].as_u64() > Some(1) && trial["workers_left"].as_u64() < Some(4), "{trial}");
}

/// Writes the file `fleet` for one machine, and returns a function that starts a script of `bench/machines`.
fn describe_fleet(site: &Site, host: IpAddr) -> impl Fn(&str, String) -> Process {
    let binary = env!("CARGO_BIN_EXE_lockstep");
    let hosts = format!("--gateways={host}\n--coordinators={host}\n--bind={host}");
    site.write("fleet", format!("{hosts}\n--results=results\n--scratch=tmp\n--binary={binary}"));
    std::os::unix::fs::symlink(std::path::absolute(lockstep_testkit::weed()).unwrap(), site.path("weed"))
        .unwrap();
    |script, options| {
        let mut command =
            site.program(format!("{}/../../bench/machines/{script}", env!("CARGO_MANIFEST_DIR")));
        command.args(options.split(' '));
        Process::spawn(command)
    }
}

#[test]
fn a_machine_with_several_workers_verifies_the_jobs_of_its_series() {
    let (site, host) = (Site::new(), private_address().ip());
    let start = describe_fleet(&site, host);
    let (fleet, graph) = (format!("@fleet --machines {host}"), "generated:web?scale=10&copies=3");
    let _store = start("store", format!("{fleet} --host {host} --weed ./weed"));
    let copies = "web --scale 10 --copies 3 --output s3://graphs/web";
    start("generate", format!("{fleet} --host {host} -- {copies}")).finish().succeeded();
    let role = format!("--host {host} --workers-each 2 --series right,wrong --verify-input {graph}");
    let _machine = start("machine", format!("{fleet} {role} -- --threads 1"));

    let drive = |series: &str, input: &str| {
        start("drive", format!("{fleet} --series {series} --workers 2 --input {input} plain")).finish();
        start("collect", format!("{series} results")).finish().json::<Value>()["steps"][0].take()
    };
    let right = drive("right", "s3://graphs/web");
    assert_eq!(right["verified"]["shares"], 1, "{right}");
    assert_eq!(right["counters"]["job"]["machines_seen"], 1, "{right}");
    assert!(right["supersteps"]["median_seconds"].as_f64() > Some(0.0), "{right}");
    let wrong = drive("wrong", &format!("{graph}&seed=2"));
    assert!(wrong["problems"][0].as_str().unwrap().contains("the output is wrong"), "{wrong}");
}

#[test]
fn the_emulated_fleet_loses_whole_machines_and_verifies_the_answer() {
    let site = Site::new();
    let start = describe_fleet(&site, private_address().ip());
    let small = "--machines 4 --scale 10 --iterations 5000 --trials 1 --steps two --weed ./weed";
    let output = start("emulate", format!("{small} --binary {}", env!("CARGO_BIN_EXE_lockstep"))).finish();
    let last_line = output.stdout.lines().last().unwrap_or_else(|| panic!("{}", output.stderr));
    let step = &serde_json::from_str::<Value>(last_line).unwrap()["trials"][0];
    assert_eq!(step["report"]["workers"]["count"], 4, "{step}");
    assert_eq!(step["verified"]["shares"], 4, "{step}");
}

/// On a graph this small a kill may come too late to cost a worker, and the driver must then say just that.
#[test]
fn the_scripts_for_separate_machines_verify_a_series_and_confirm_its_faults() {
    let (site, host) = (Site::new(), private_address().ip());
    let start = describe_fleet(&site, host);

    let mut servers = vec![start("store", format!("@fleet --host {host} --weed ./weed"))];
    site.lockstep("generate web --scale 16 --output edges").succeeded();
    start("upload", "@fleet edges s3://graphs/edges".into()).finish().succeeded();
    servers.push(start("coordinator", format!("@fleet --host {host}")));
    servers.extend((0..5).map(|n| {
        start("worker", format!("@fleet --host {host} --number {n} --port 701{n} --victim {n} --series a"))
    }));
    let job = "--workers 5 --input s3://graphs/edges --iterations 2000 main-1,wcc -- --min-workers 1";
    start("drive", format!("@fleet --series a {job}")).finish();

    let series: Value = start("collect", "a results".into()).finish().json();
    let [main, next] = &series["steps"].as_array().unwrap()[..] else { panic!("{series}") };
    for state in ["running", "writing"] {
        assert!(main["faults"].as_array().unwrap().iter().any(|fault| fault["state"] == state), "{main}");
    }
    let sparing = ["victim 0 dealt no fault", "victim 2 had finished its part, or was let back in"];
    let late = ["victim 0 was hit after loading", "victim 2 cost the job no attempt"];
    let problems = main["problems"].as_array().unwrap().iter().map(|problem| problem.as_str().unwrap());
    let (spared, others): (Vec<_>, Vec<_>) = problems.partition(|problem| sparing.contains(problem));
    assert!(others.iter().all(|problem| late.contains(problem)), "{main}");
    assert_eq!(main["report"]["workers"]["count"], 2 + spared.len(), "{main}");
    assert_eq!(main["evictions"].as_array().unwrap().len(), 3 - spared.len(), "{main}");
    assert_eq!(main["verified"]["edges"], main["report"]["edges"], "{main}");
    assert_eq!(next["report"]["workers"]["count"], 5, "the victims are back: {next}");
    assert_eq!(next["problems"], Value::Array(Vec::new()));
}
