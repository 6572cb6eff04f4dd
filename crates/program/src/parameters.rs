//! A program's options, such as `--iterations 20`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::{Program, Signedness, VertexId, parse_id};

/// The options that [`Program::new`] has not yet taken, named without their dashes.
pub struct Parameters {
    left: BTreeMap<String, String>,
    /// Asked for, but not given.
    defaulted: Vec<String>,
    /// That of the graph, once it is loaded.
    of_graph: Option<Signedness>,
    /// That which the ids in the options have required so far.
    of_options: Option<Signedness>,
    /// The value of [`Self::NUMBERED`].
    numbered: Option<String>,
}

impl Parameters {
    /// The option by which the engine says whether the loaded graph has a negative id: `true` or `false`.
    pub const SIGNED_IDS: &str = "signed-ids";

    /// The option by which the engine says that the graph's ids are strings. It lists, with commas between them, the
    /// options in which those have been replaced by their numbers. No command line can spell this name.
    pub const NUMBERED: &str = "=numbered";

    /// Builds a program, refusing any option that it does not take.
    pub fn build<P: Program>(options: BTreeMap<String, String>) -> Result<P, String> {
        Parameters::take_all(options, P::new)
    }

    /// Gives what `take` makes of the options, refusing any that it leaves.
    pub fn take_all<T>(
        mut options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<T, String> {
        let signedness = |flag| if flag == "true" { Signedness::Signed } else { Signedness::Unsigned };
        let of_graph = options.remove(Parameters::SIGNED_IDS).map(signedness);
        let numbered = options.remove(Parameters::NUMBERED);
        let mut parameters =
            Parameters { left: options, defaulted: Vec::new(), of_graph, of_options: None, numbered };
        let taken = take(&mut parameters)?;
        match parameters.left.keys().next() {
            Some(name) => Err(format!("this program does not take --{name}")),
            None => Ok(taken),
        }
    }

    /// Like [`Parameters::take_all`], but gives the names of the options that `take` has left at their defaults.
    pub fn check<T>(
        options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<Vec<String>, String> {
        Parameters::take_all(options, |parameters| take(parameters).map(|_| parameters.defaulted.clone()))
    }

    /// Whether the job has `--initial`, for [`Vertex::initial`](crate::Vertex::initial). A program that does not
    /// ask refuses that option.
    pub fn has_initial_values(&mut self) -> bool {
        self.left.remove("initial").is_some()
    }

    /// Whether the job has a table of `--seeds`, for [`Vertex::seed_weight`](crate::Vertex::seed_weight).
    pub fn has_seeds(&mut self) -> bool {
        self.left.remove("seeds").is_some()
    }

    /// Whether the job has a table of `--targets`, for [`Vertex::is_target`](crate::Vertex::is_target).
    pub fn has_targets(&mut self) -> bool {
        self.left.remove("targets").is_some()
    }

    pub fn optional<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<Option<T>, String> {
        let parse = |text: String| text.parse().map_err(|error| format!("--{name} {text}: {error}"));
        self.is_given(name).then(|| self.left.remove(name)).flatten().map(parse).transpose()
    }

    pub fn required<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<T, String> {
        self.optional(name)?.ok_or_else(|| format!("this program needs --{name}"))
    }

    /// One or more values with commas between them, such as `--source 1,2,3`.
    pub fn required_list<T, List>(&mut self, name: &str) -> Result<List, String>
    where
        T: FromStr<Err: Display>,
        List: FromIterator<T>,
    {
        let list: String = self.required(name)?;
        let parse = |item: &str| item.parse().map_err(|error| format!("--{name} {item:?}: {error}"));
        list.split(',').map(str::trim).map(parse).collect()
    }

    pub fn optional_list<T, List>(&mut self, name: &str) -> Result<Option<List>, String>
    where
        T: FromStr<Err: Display>,
        List: FromIterator<T>,
    {
        self.is_given(name).then(|| self.required_list(name)).transpose()
    }

    /// How to read the graph's ids. A program is built once to check its options, when this can go only by the
    /// ids among them, and again after the graph is loaded. Only the second one runs.
    pub fn signedness(&self) -> Signedness {
        self.of_graph.or(self.of_options).unwrap_or_default()
    }

    /// Whether [`Self::signedness`] is final.
    pub fn is_graph_loaded(&self) -> bool {
        self.of_graph.is_some()
    }

    /// An option that names a vertex, whose id may be negative.
    pub fn required_vertex(&mut self, name: &str) -> Result<VertexId, String> {
        let text: String = self.required(name)?;
        self.vertex_id(name, &text)
    }

    /// One or more ids with commas between them, such as `--source -1,2,3`.
    pub fn required_vertices<List: FromIterator<VertexId>>(&mut self, name: &str) -> Result<List, String> {
        let list: String = self.required(name)?;
        self.vertex_ids(name, &list)
    }

    pub fn optional_vertices<List: FromIterator<VertexId>>(
        &mut self,
        name: &str,
    ) -> Result<Option<List>, String> {
        self.is_given(name).then(|| self.required_vertices(name)).transpose()
    }

    /// Reads the `text` of the option `name` as an id, and refuses one that could be taken for another.
    pub fn vertex_id(&mut self, name: &str, text: &str) -> Result<VertexId, String> {
        self.id_within(name, text, text)
    }

    /// As [`Self::vertex_id`], for ids with commas between them.
    pub fn vertex_ids<List: FromIterator<VertexId>>(
        &mut self,
        name: &str,
        list: &str,
    ) -> Result<List, String> {
        list.split(',').map(|text| self.id_within(name, list, text)).collect()
    }

    fn id_within(&mut self, name: &str, option: &str, text: &str) -> Result<VertexId, String> {
        if let Some(numbered) = self.numbered.as_ref().filter(|all| !all.split(',').any(|it| it == name)) {
            let numbered = numbered.replace(',', " or ");
            return Err(format!(
                "--{name} names a vertex by number; with --ids string, only parameters named {numbered} can name \
                 vertices"
            ));
        }
        let number = parse_id(text.trim()).map_err(|error| {
            format!("--{name} {option}: {error}; an id is a whole number from -2^63 to 2^64 - 1")
        })?;
        self.of_options = self.of_options.or(Signedness::needed_for(number));
        self.signedness().id(number).ok_or_else(|| match self.of_graph {
            Some(_) => format!(
                "--{name} was given {number}, which is not a vertex; choose an id that occurs in an edge or in --vertices"
            ),
            None => format!("--{name} {number}: one graph cannot have both negative ids and ids of 2^63 or more"),
        })
    }

    fn is_given(&mut self, name: &str) -> bool {
        let is_given = self.left.contains_key(name);
        self.defaulted.extend((!is_given).then(|| name.to_owned()));
        is_given
    }
}
