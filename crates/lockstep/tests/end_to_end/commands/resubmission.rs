//! Submitting a job again under its id, after its output or its input has been tampered with.

use std::fs;

use lockstep_protocol::JobState;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Cluster, ENDLESS, Site, side_by_side};

const JOB: &str = "checksum --iterations 3 --input edges --output out --output-format tsv --workers 2";
const EARLIER: &str = "job nightly is an earlier job, which was already submitted at 20";

fn with_finished_job(site: &Site) -> Cluster {
    site.write("edges/a.tsv", "1\t2\n2\t3\n3\t4\n");
    let cluster = Cluster::start(site, 2);
    let first = cluster.lockstep(&format!("submit {JOB} --job-id nightly")).succeeded();
    assert!(!first.stderr.contains("earlier"), "{}", first.stderr);
    cluster.await_done("nightly");
    cluster
}

#[track_caller]
fn submit_again(cluster: &Cluster, code: i32, phrase: &str) {
    let outcome = cluster.lockstep(&format!("submit {JOB} --job-id nightly"));
    assert_eq!(outcome.exited_with(code, &[EARLIER, "is done", phrase]).stdout, "nightly\n");
}

#[test]
fn no_command_succeeds_for_an_output_that_is_not_the_jobs_own() {
    let site = Site::new();
    let cluster = with_finished_job(&site);
    let assert_fails = |fault: &str| {
        submit_again(&cluster, 1, fault);
        cluster.lockstep("wait nightly --report report.json").exited_with(1, &[fault, "another --job-id"]);
        let report = site.report("report.json");
        assert!(report.state == JobState::Done && report.reason.unwrap().contains(fault));
    };
    site.write("out/.DS_Store", "");
    site.write("out/loaded.txt", "");
    let part = site.names_in("out").pop().unwrap();
    for (name, fault) in [(&part[..], "is incomplete or has been replaced"), ("_SUCCESS", "_SUCCESS is gone")]
    {
        let (place, aside) = (site.path("out").join(name), site.path("aside"));
        fs::rename(&place, &aside).unwrap();
        assert_fails(fault);
        fs::rename(&aside, &place).unwrap();
        submit_again(&cluster, 0, "");
        cluster.await_done("nightly");
    }

    fs::remove_dir_all(site.path("out")).unwrap();
    assert_fails("out is gone");
    // The other job's files have the same names and sizes.
    cluster.await_done(&cluster.submit(JOB));
    assert_fails("has been replaced or changed");
}

#[test]
fn submitting_again_fails_if_the_input_has_changed_but_not_if_it_is_gone() {
    let site = Site::new();
    let cluster = with_finished_job(&site);
    site.write("edges/b.tsv", "4\t5\n");
    submit_again(&cluster, 1, "its input has changed");
    cluster.await_done("nightly");
    fs::remove_file(site.path("edges/b.tsv")).unwrap();
    submit_again(&cluster, 0, "");
    site.write("edges/a.tsv", "1\t2\n2\t3\n3\t9\n");
    submit_again(&cluster, 1, "its input has changed");
    fs::remove_dir_all(site.path("edges")).unwrap();
    submit_again(&cluster, 0, "edges is gone");
}

#[test]
fn submitting_again_fails_for_other_edges_of_the_same_size_and_time() {
    // The contents of few files are compared, and the change times of many.
    for more_files in [0, 300] {
        let site = Site::new();
        (0..more_files).for_each(|file| site.write(&format!("edges/more-{file}.tsv"), "1\t2\n"));
        let cluster = with_finished_job(&site);
        let path = site.path("edges/a.tsv");
        let (text, modified) = (fs::read_to_string(&path).unwrap(), fs::metadata(&path).unwrap().modified());
        let modified = modified.unwrap();
        let write_in_disguise = |text: &str| {
            fs::write(&path, text).unwrap();
            fs::File::options().write(true).open(&path).unwrap().set_modified(modified).unwrap();
        };
        if more_files == 0 {
            write_in_disguise(&text);
        }
        submit_again(&cluster, 0, "");
        write_in_disguise(&text.replace('4', "9"));
        submit_again(&cluster, 1, "its input has changed");
    }
}

#[test]
fn submitting_again_fails_for_a_changed_input_that_a_new_job_would_refuse() {
    let site = Site::new();
    let cluster = with_finished_job(&site);
    site.write("edges/b.tsv.gz", "");
    submit_again(&cluster, 1, "its input has changed");
    fs::remove_file(site.path("edges/b.tsv.gz")).unwrap();
    site.write("edges/a.tsv", "a.com\tb.com\nb.com\tc.com\n");
    submit_again(&cluster, 1, "its input has changed");
    site.write("edges/_temporary/0/part-0.tsv", "1\t2\n");
    fs::remove_file(site.path("edges/a.tsv")).unwrap();
    submit_again(&cluster, 1, "its input has changed");
}

#[test]
fn no_change_of_a_folder_or_a_list_passes_for_the_input_of_an_open_or_a_done_job() {
    let changes = [
        "echo 5 6 > in/c.tsv && echo in/c.tsv >> list",
        "echo 7 8 9 > in/a.tsv",
        "rm in/b.tsv",
        "ln -s late.tsv in/c.tsv && echo in/c.tsv >> list",
        "echo 7 8 9 > in/a.tsv && mkfifo in/pipe",
        "rm in/a.tsv && : > list",
    ];
    side_by_side([(0, "queued"), (1, "done")], |(workers, state)| {
        let site = Site::new();
        let cluster = Cluster::start(&site, workers);
        for (case, change) in changes.iter().enumerate() {
            for (name, text) in
                [("in/a.tsv", "1 2\n"), ("in/b.tsv", "3 4\n"), ("list", "in/a.tsv\nin/b.tsv\n")]
            {
                site.write(&format!("{case}/{name}"), text);
            }
            let jobs = [
                (format!("folder-{case}"), format!("{case}/in")),
                (format!("list-{case}"), format!("list:{case}/list")),
            ];
            let lines = jobs.map(|(job, input)| {
                let line =
                    format!("submit wcc --input {input} --output {job} --job-id {job} --retry --workers 1");
                cluster.lockstep(&line).succeeded();
                cluster.await_status(&job, |status| status.state.name() == state);
                cluster.lockstep(&line).exited_with(0, &["earlier job"]);
                line
            });
            let mut shell = site.program("sh");
            assert!(shell.args(["-c", &format!("cd {case} && {change}")]).status().unwrap().success());
            for line in lines {
                cluster.lockstep(&line).exited_with(1, &[&format!("is {state}, but"), "input has changed"]);
            }
        }
    });
}

#[test]
fn the_report_of_run_has_the_state_of_a_job_that_is_done_or_left_open() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let options = "--input edges --workers 1 --store store --report report";
    let line = format!("run wcc {options} --output done --job-id done");
    site.lockstep(&line).succeeded();
    site.write("edges", "1\t23\n");
    site.lockstep(&line).exited_with(1, &["its input has changed"]);
    assert_eq!(site.report("report").state, JobState::Done);

    let run = site.spawn(&format!("run {ENDLESS} {options} --output open --job-id open"));
    run.await_log("superstep");
    run.signal_group(Signal::TERM);
    run.finish().exited_with(1, &["same command resumes it"]);
    assert!(!site.report("report").state.has_ended());
}

#[test]
fn submitting_again_succeeds_while_a_job_runs_and_fails_once_it_is_cancelled() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n2\t1\n");
    let cluster = Cluster::start(&site, 1);
    let line = format!("submit {ENDLESS} --input edges.tsv --output out --job-id nightly");
    cluster.lockstep(&line).succeeded();
    cluster.lockstep(&line).exited_with(0, &[EARLIER]);
    cluster.lockstep("cancel nightly").succeeded();
    cluster.lockstep(&line).exited_with(1, &[EARLIER, "is cancelled", "add --retry"]);
}

#[test]
fn run_on_a_kept_store_checks_the_output_of_an_earlier_job_even_within_the_input() {
    let site = Site::new();
    site.write("edges/a.tsv", "1\t2\n");
    let line = "run wcc --input edges --output edges/_out --workers 1 --store store --job-id nightly";
    site.lockstep(line).succeeded();
    site.lockstep(line).exited_with(0, &[EARLIER]);
    fs::remove_dir_all(site.path("edges/_out")).unwrap();
    site.lockstep(line).exited_with(1, &[EARLIER, "out is gone"]);
}

#[test]
fn run_on_a_kept_store_leaves_its_job_open_until_ctrl_c() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let line = format!(
        "run {ENDLESS} --input edges --output out --workers 1 --store store --job-id nightly --checkpoint-every 20"
    );
    let (cluster, mut saved) = (Cluster::new(&site, "store"), None);
    for (signal, outcome) in [(Signal::TERM, "same command resumes it"), (Signal::INT, "checksum cancelled")]
    {
        let run = site.spawn(&line);
        run.await_log("superstep");
        let status = cluster.await_status("nightly", |status| status.checkpoint_superstep > saved);
        saved = status.checkpoint_superstep;
        run.signal_group(signal);
        run.finish().exited_with(1, &[outcome]);
        if signal == Signal::TERM {
            // No worker can start with a file for its scratch folder.
            site.lockstep(&format!("{line} --scratch edges")).exited_with(1, &["gave up", outcome]);
        }
    }
    site.lockstep(&line).exited_with(1, &[EARLIER, "is cancelled"]);
}

/// With so many threads, this machine fits one worker.
fn as_on_a_small_machine(line: &str) -> String {
    format!("{line} --threads {}", std::thread::available_parallelism().unwrap())
}

#[test]
fn run_resumes_on_a_machine_that_fits_fewer_workers_or_says_how_many_to_ask_for() {
    for workers in [2, 3] {
        let site = Site::new();
        site.write("edges", "1\t2\n");
        let cluster = Cluster::new(&site, "store");
        let line = format!(
            "run {ENDLESS} --input edges --output out --store store --job-id nightly --checkpoint-every 20"
        );
        let mut saved = None;
        let mut advance = |line: &str| {
            let run = site.spawn(line);
            run.await_log("superstep");
            saved = saved.and(cluster.await_status("nightly", |_| true).checkpoint_superstep.max(saved));
            saved = cluster
                .await_status("nightly", |status| status.checkpoint_superstep > saved)
                .checkpoint_superstep;
            run.signal_group(Signal::TERM);
            run.finish().exited_with(1, &["same command resumes it"]);
        };
        advance(&format!("{line} --workers {workers} --threads 1"));
        let again = as_on_a_small_machine(&line);
        if workers == 2 {
            advance(&again);
            site.lockstep(&format!("{again} --undirected")).exited_with(1, &["other options"]);
            site.lockstep(&format!("{again} --workers 1")).exited_with(1, &["other options"]);
        } else {
            site.lockstep(&again).exited_with(1, &["to resume it, add --workers 3"]);
        }
    }
}

#[test]
fn run_gives_an_open_job_its_workers_although_its_input_is_small() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let cluster = Cluster::new(&site, "store");
    let line = format!("run {ENDLESS} --input edges --output out --store store --job-id nightly");
    let workers = std::thread::available_parallelism().unwrap().get().min(3);
    for line in [format!("{line} --workers {workers}"), line] {
        let run = site.spawn(&line);
        run.await_log("superstep");
        cluster.await_workers(workers);
        run.signal_group(Signal::TERM);
        run.finish().exited_with(1, &["same command resumes it"]);
    }
}

#[test]
fn run_divides_a_machine_that_fits_more_workers_among_those_of_its_open_job() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let cluster = Cluster::new(&site, "store");
    let line = format!("run {ENDLESS} --input edges --output out --store store --job-id nightly --threads 1");
    for line in [format!("{line} --workers 1"), line] {
        let run = site.spawn(&line);
        run.await_log("superstep");
        cluster.await_status("nightly", |status| status.state == JobState::Running);
        let workers = cluster.lockstep("status --json").succeeded().json::<Value>()["workers"].clone();
        run.signal_group(Signal::TERM);
        let outcome = run.finish().exited_with(1, &["same command resumes it"]);
        assert!(!outcome.stderr.contains("divided among"), "{}", outcome.stderr);
        assert_eq!(workers.as_array().unwrap().len(), 1, "{workers}");
    }
}

#[test]
fn run_gives_its_finished_job_on_a_machine_that_fits_fewer_workers() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let line = "run wcc --input edges --output out --store store --job-id nightly";
    site.lockstep(&format!("{line} --workers 3 --threads 1")).succeeded();
    site.lockstep(&as_on_a_small_machine(line)).exited_with(0, &[EARLIER, "is done"]);
}

#[test]
fn run_on_a_kept_store_gives_its_workers_to_its_own_job_before_older_ones_that_were_left_open() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let cluster = Cluster::new(&site, "store");
    for job in ["monday", "tuesday", "tuesday"] {
        let run = site.spawn(&format!(
            "run {ENDLESS} --input edges --output {job} --workers 1 --store store --job-id {job} --checkpoint-every 20"
        ));
        run.await_log("superstep");
        let saved = cluster.await_status(job, |_| true).checkpoint_superstep;
        cluster.await_status(job, |status| status.checkpoint_superstep > saved);
        if job != "monday" {
            // A job that is paused takes the next worker at once, while one that has just stopped waits for its own.
            cluster.await_status("monday", |status| status.state == JobState::Paused);
        }
        run.signal_group(Signal::TERM);
        run.finish().exited_with(1, &["same command resumes it"]);
    }
}

#[test]
fn runs_that_share_a_store_keep_their_workers_from_a_job_that_was_left_open_whoever_leads() {
    let site = Site::new();
    site.write("edges", "1\t2\n");
    let cluster = Cluster::new(&site, "store");
    let run = |output: &str, options: &str| {
        let common = "--input edges --workers 1 --store store --checkpoint-every 20";
        let run = site.spawn(&format!("run {ENDLESS} {common} --output {output} {options}"));
        run.await_log("superstep");
        run
    };
    let stopped = run("stopped", "--job-id stopped");
    cluster.await_status("stopped", |status| status.checkpoint_superstep.is_some());
    stopped.signal_group(Signal::TERM);
    stopped.finish().exited_with(1, &["same command resumes it"]);

    let _leading = run("first", "--job-id first");
    let is_paused = || cluster.await_status("stopped", |status| status.state == JobState::Paused);
    let attempt = is_paused().attempt;
    let _named = run("second", "--job-id second");
    cluster.await_status("second", |status| status.state == JobState::Running);
    site.spawn("run wcc --input edges --workers 1 --store store --output unnamed").finish().succeeded();
    assert_eq!(is_paused().attempt, attempt);
}

#[test]
fn the_status_and_the_report_show_the_input_the_output_and_the_options() {
    let site = Site::new();
    let cluster = with_finished_job(&site);
    let status: Value = cluster.lockstep("status nightly --json").json();
    let (input, output) = (site.path("edges").display().to_string(), site.path("out").display().to_string());
    assert_eq!((&status["input"], &status["output"]), (&json!(input), &json!(output)));
    let options = ["iterations", "workers", "output_format", "undirected", "min_workers"];
    assert_eq!(
        json!(options.map(|name| status["options"].get(name).unwrap())),
        json!(["3", 2, "tsv", false, null])
    );
    assert_eq!(json!(site.report("report-nightly.json")), status);
    let text = cluster.lockstep("status nightly").succeeded().stdout;
    assert!([&input, &output, "iterations=3", "workers=2"].iter().all(|it| text.contains(it)), "{text}");
}
