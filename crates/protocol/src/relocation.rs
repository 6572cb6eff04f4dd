//! Following the files of a job that lie in a store, when the store is at another URL.

use crate::JobSpec;

/// Returns the path of `url` within the folder at `root`, if it lies there.
pub fn path_within<'a>(root: &str, url: &'a str) -> Option<&'a str> {
    url.strip_prefix(root.trim_end_matches('/'))?.strip_prefix('/')
}

impl JobSpec {
    /// Returns the same job with those of its URLs replaced for which `new_url` gives another.
    pub fn relocated(&self, new_url: impl Fn(&str) -> Option<String>) -> JobSpec {
        let mut spec = self.clone();
        let input = &mut spec.input;
        let initial = spec.program.parameters.get_mut("initial").filter(|_| input.initial.is_some());
        let tables = input.seeds.iter_mut().chain(&mut input.targets).map(|table| &mut table.url);
        let others = [&mut input.vertices, &mut input.initial, &mut input.labels].into_iter().flatten();
        let edges_and_output = input.more_edges.iter_mut().chain([&mut input.edges, &mut spec.output]);
        for url in edges_and_output.chain(tables).chain(others).chain(initial) {
            if let Some(new) = new_url(url) {
                *url = new;
            }
        }
        spec
    }
}
