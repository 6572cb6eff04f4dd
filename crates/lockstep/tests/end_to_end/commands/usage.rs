//! Wrong usage is told apart from failure, and found before anything is started.

use crate::support::{Process, Site};

#[test]
fn wrong_usage_exits_with_2_and_names_the_mistake() {
    let site = Site::new();
    let job_mistakes = [
        ("pagerenk", "pagerenk"),
        ("sssp", "source"),
        ("sssp --source banana", "banana"),
        ("sssp --source 1,,2", "--source"),
        ("wcc --predecessors", "predecessors"),
        ("wcc --iterations 3", "iterations"),
        ("checksum --damping 0.5", "damping"),
        ("pagerank --damping 1.5", "damping"),
        ("pagerank --iterations many", "many"),
        ("pagerank --tolerance 1e-15", "at least 1e-13"),
        ("pagerank --param weighted=no", "true or false"),
        ("sssp --source 1 --param predecessors=0", "true or false"),
        ("pagerank --weighted --param weighted=false", "disagree"),
        ("sssp --source 1 --param source=2", "disagree"),
        ("wcc --workers 0", "--workers"),
        ("wcc --workers 2 --min-workers 3", "--min-workers"),
        ("wcc --output-format xml", "parquet"),
        ("wcc --columns src", "--columns"),
        ("wcc --header --no-header", "--no-header"),
        ("wcc --vertices ftp://host/ids", "s3://"),
    ];
    let jobs = job_mistakes.into_iter().flat_map(|(job, phrase)| {
        ["run", "submit --store store"]
            .map(|command| (format!("{command} {job} --input in --output out"), phrase))
    });
    let others = [
        ("", "Usage"),
        ("rank", "rank"),
        ("run wcc --input in", "--output"),
        ("wait nightly", "--store"),
        ("cluster --store store --workers 0", "--workers"),
        ("status --store unmounted/link/../store", "does not exist"),
        ("run wcc --input in --output out --store unmounted/link/../store", "does not exist"),
        ("worker --store store --memory lots", "512MiB"),
        ("worker --store store --threads 0", "--threads"),
        ("coordinator --store store --failure-timeout 5", "30s"),
        ("coordinator --store store --failure-timeout 1s..1m", "a fifth"),
        ("run wcc --input in --output out --failure-timeout 50ms", "at least 500ms"),
        ("coordinator --store store --failure-timeout 100000000000y", "at most 24h"),
        ("generate tree --output out", "power-law"),
        ("generate web --output out --scale 99", "scale"),
        ("generate road --output out --directory-links 5", "web"),
        ("generate web --output out --share 4/4", "N-1/N"),
        ("generate --base in --copies 2 --output out", "--scale"),
        ("run wcc --input generated:web?scale=99 --output out", "from 2 to 40"),
        ("verify wcc --input in --output out --by-conditions", "sssp"),
        ("verify sssp --input in --output out", "source"),
    ];
    for (line, phrase) in jobs.chain(others.map(|(line, phrase)| (line.to_owned(), phrase))) {
        assert_eq!(site.lockstep(&line).exited_with(2, &[phrase]).stdout, "", "{line}");
    }
    assert_eq!(site.names_in("."), ["tmp"]);
}

#[test]
fn help_has_examples_and_the_version_is_the_package_s() {
    let site = Site::new();
    for command in
        ["", "run", "cluster", "coordinator", "worker", "submit", "status", "wait", "generate", "verify"]
    {
        let help = site.lockstep(&format!("{command} --help")).succeeded().stdout;
        let (_, examples) = help.split_once("Examples:").unwrap();
        assert!(examples.contains(&format!("lockstep {command}")), "{help}");
    }
    assert_eq!(
        site.lockstep("--version").succeeded().stdout,
        format!("lockstep {} (build {})\n", env!("CARGO_PKG_VERSION"), env!("LOCKSTEP_BUILD"))
    );
}

#[test]
fn bash_completes_commands_programs_options_and_their_values() {
    let site = Site::new();
    site.write("completions", site.lockstep("completions bash").succeeded().stdout);
    // As bash does on Tab: it calls the function that the script has registered.
    let press_tab = r#"
        source completions
        COMP_WORDS=(lockstep "$@") COMP_CWORD=$#
        function=$(complete -p lockstep | sed 's/.*-F \([^ ]*\).*/\1/')
        $function lockstep "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"
        echo "${COMPREPLY[@]}""#;
    for (typed, offered) in [
        ("s", "submit status store"),
        ("run pa", "pagerank"),
        ("worker --sc", "--scratch --scratch-limit"),
        ("run wcc --output-format t", "tsv"),
        ("completions f", "fish"),
    ] {
        let mut bash = site.program("bash");
        bash.args(["-c", press_tab, "bash"]).args(typed.split(' '));
        assert_eq!(Process::spawn(bash).finish().succeeded().stdout.trim(), offered, "after {typed}");
    }
}
