//! A program's options, such as `--iterations 20`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::{Signedness, VertexId, parse_id};

/// With string ids, these options reach the program as numbers, however it reads them.
const NUMBERED: [&str; 2] = ["source", "personalise"];
/// No command line can spell a name that starts with `=`. An option of this name says that the ids are strings.
const STRING_IDS: &str = "=string-ids";
/// It has this value if they are binary.
const BINARY: &str = "binary";
/// An option whose name is this and a string gives that string's number.
const NUMBER_OF: &str = "=number-of ";

/// The options that [`Program::new`](crate::Program::new) has not yet taken, named without their dashes.
pub struct Parameters {
    left: BTreeMap<String, String>,
    usage: Usage,
    /// That of the graph, once it is loaded.
    of_graph: Option<Signedness>,
    /// That which the ids in the options have required so far.
    of_options: Option<Signedness>,
    /// If the ids are strings, the numbers of those in the options. It is empty until the graph is loaded.
    numbers: Option<BTreeMap<String, String>>,
    has_binary_ids: bool,
}

/// What a program has made of its options. See [`Parameters::check`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    /// The options that it asked for, but was not given.
    pub defaulted: Vec<String>,
    /// Whether it has taken `--seeds` for a table, and whether it reads the weights in that.
    pub seeds: bool,
    pub seed_weights: bool,
    /// Whether it has taken `--targets` for a table.
    pub targets: bool,
    /// Whether it has taken `--pairs` for a table.
    pub pairs: bool,
    /// Whether it has taken `--initial` for a table of labels.
    pub labels: bool,
    /// The options among [`Parameters::OF_SUBGRAPH`] that it was given and has left.
    pub of_subgraph: Vec<String>,
}

impl Parameters {
    /// The option by which the engine says whether the loaded graph has a negative id: `true` or `false`.
    pub const SIGNED_IDS: &str = "signed-ids";

    /// These options are the program's if it takes them. Otherwise they choose a part of the graph, and it never sees them.
    pub const OF_SUBGRAPH: [&str; 6] =
        ["within", "within-column", "without", "without-column", "reverse", "distinct"];

    /// Tells a program that the graph's ids are strings, which its options part by NULs, and gives it their `numbers`.
    /// Until the graph is loaded there are none, and every string stands for 0.
    #[doc(hidden)]
    pub fn with_string_ids<'a>(
        mut options: BTreeMap<String, String>,
        are_binary: bool,
        numbers: impl IntoIterator<Item = (&'a String, u64)>,
    ) -> BTreeMap<String, String> {
        options.insert(STRING_IDS.into(), if are_binary { BINARY } else { "" }.into());
        options
            .extend(numbers.into_iter().map(|(id, number)| (format!("{NUMBER_OF}{id}"), number.to_string())));
        options
    }

    /// Returns what `take` makes of the options, refusing any that it leaves.
    pub fn take_all<T>(
        mut options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<T, String> {
        let signedness = |flag| if flag == "true" { Signedness::Signed } else { Signedness::Unsigned };
        let of_graph = options.remove(Parameters::SIGNED_IDS).map(signedness);
        let has_binary_ids = options.get(STRING_IDS).is_some_and(|kind| kind == BINARY);
        let numbers = options.remove(STRING_IDS).map(|_| {
            let numbered = options.extract_if(.., |name, _| name.starts_with(NUMBER_OF));
            numbered.map(|(name, number)| (name[NUMBER_OF.len()..].to_owned(), number)).collect()
        });
        let mut parameters = Parameters {
            left: options,
            usage: Usage::default(),
            of_graph,
            of_options: None,
            numbers,
            has_binary_ids,
        };
        let taken = take(&mut parameters)?;
        match parameters.left.keys().next() {
            Some(name) => Err(format!("this program does not take --{name}")),
            None => Ok(taken),
        }
    }

    /// Like [`Parameters::take_all`], but returns what `take` has made of the options.
    pub fn check<T>(
        options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<Usage, String> {
        Parameters::take_all(options, |parameters| {
            take(parameters)?;
            let left =
                parameters.left.extract_if(.., |name, _| Parameters::OF_SUBGRAPH.contains(&name.as_str()));
            Ok(Usage { of_subgraph: left.map(|(name, _)| name).collect(), ..parameters.usage.clone() })
        })
    }

    /// Whether the job has `--initial`, for [`Vertex::initial`](crate::Vertex::initial). A program that does not
    /// ask refuses that option.
    pub fn has_initial_values(&mut self) -> bool {
        self.left.remove("initial").is_some()
    }

    /// Takes `--initial`, if the job has it, for a table of earlier labels. Each of its rows is then read as an edge from an id
    /// to its label.
    pub fn accept_initial_labels(&mut self) {
        self.usage.labels |= self.has_initial_values();
    }

    /// Whether the job has a table of `--seeds`, for [`Vertex::seed_weight`](crate::Vertex::seed_weight). They all
    /// weigh the same, and any other columns of the table are ignored.
    pub fn has_seeds(&mut self) -> bool {
        self.usage.seeds |= self.take_table("seeds", "seed-columns");
        self.usage.seeds
    }

    /// As [`Self::has_seeds`], but a second column of the table gives the seeds' weights.
    pub fn has_weighted_seeds(&mut self) -> bool {
        self.usage.seed_weights = self.has_seeds();
        self.usage.seeds
    }

    /// Whether the job has a table of `--targets`, for [`Vertex::is_target`](crate::Vertex::is_target).
    pub fn has_targets(&mut self) -> bool {
        self.usage.targets |= self.take_table("targets", "target-column");
        self.usage.targets
    }

    /// Whether the job has a table of `--pairs`, which only the engine's own searches read.
    #[doc(hidden)]
    pub fn has_pairs(&mut self) -> bool {
        self.usage.pairs |= self.take_table("pairs", "pair-columns");
        self.usage.pairs
    }

    fn take_table(&mut self, name: &str, columns: &str) -> bool {
        self.left.remove(name).inspect(|_| drop(self.left.remove(columns))).is_some()
    }

    pub fn optional<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<Option<T>, String> {
        let Some(mut text) = self.optional_text(name) else { return Ok(None) };
        if self.numbers.is_some() && NUMBERED.contains(&name) {
            let numbers = text.split('\0').map(|id| self.number_of(name, id));
            text = numbers.collect::<Result<Vec<_>, _>>()?.join(",");
        }
        text.parse().map(Some).map_err(|error| format!("--{name} {text}: {error}"))
    }

    /// Takes an option as it was given, even if that names string ids.
    #[doc(hidden)]
    pub fn optional_text(&mut self, name: &str) -> Option<String> {
        self.is_given(name).then(|| self.left.remove(name)).flatten()
    }

    pub fn required<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<T, String> {
        self.optional(name)?.ok_or_else(|| self.lacks(&format!("--{name}")))
    }

    /// Says that the program needs these `options`. It also names those that have not been taken, since one may be a mistyped one.
    #[doc(hidden)]
    pub fn lacks(&self, options: &str) -> String {
        let given = Vec::from_iter(self.left.keys().map(|name| format!("--{name}"))).join(", ");
        format!(
            "this program needs {options}{}{given}",
            if given.is_empty() { "" } else { ", but was given " }
        )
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

    /// Whether the ids that the program sees stand for strings.
    #[doc(hidden)]
    pub fn has_string_ids(&self) -> bool {
        self.numbers.is_some()
    }

    /// Whether those strings are the hexadecimal of raw bytes.
    #[doc(hidden)]
    pub fn has_binary_ids(&self) -> bool {
        self.has_binary_ids
    }

    /// Returns the number of a string `id` in the [text](Self::optional_text) of the option `name`.
    #[doc(hidden)]
    pub fn string_id(&self, name: &str, id: &str) -> Result<VertexId, String> {
        self.number_of(name, id)?.parse().map_err(|error| format!("--{name} {id}: {error}"))
    }

    /// Whether [`Self::signedness`] is final.
    pub fn is_graph_loaded(&self) -> bool {
        self.of_graph.is_some()
    }

    /// An option that names a vertex, whose id may be negative or a string.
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
        let separator = if self.has_strings_in(name) { '\0' } else { ',' };
        list.split(separator).map(|text| self.id_within(name, list, text)).collect()
    }

    fn has_strings_in(&self, name: &str) -> bool {
        self.numbers.is_some()
            && (!NUMBERED.contains(&name) || self.usage.defaulted.iter().any(|it| it == name))
    }

    fn number_of(&self, name: &str, id: &str) -> Result<String, String> {
        if self.usage.defaulted.iter().any(|it| it == name) && self.is_graph_loaded() {
            return Err(format!(
                "--{name} has a number for its default, but the ids are strings; give it one"
            ));
        }
        match self.numbers.as_ref().and_then(|numbers| numbers.get(id)) {
            Some(number) => Ok(number.clone()),
            None if id.contains('\0') => Err(format!("--{name} takes one id")),
            None if !self.is_graph_loaded() => Ok("0".into()),
            None => Err(format!(
                "--{name} was given {id:?}, which is not a vertex; choose an id that occurs in an edge or in \
                 --vertices, and repeat the option for each"
            )),
        }
    }

    fn id_within(&mut self, name: &str, option: &str, text: &str) -> Result<VertexId, String> {
        let text = if self.has_strings_in(name) { &self.number_of(name, text)? } else { text };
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
        self.usage.defaulted.extend((!is_given).then(|| name.to_owned()));
        is_given
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lack_of_an_option_names_those_that_may_be_mistyped() {
        let refusal = |given: &[&str]| {
            let options = given.iter().map(|&name| (name.into(), "1".into())).collect();
            Parameters::take_all(options, |it| {
                Ok((it.optional::<u8>("depth")?, it.required::<u8>("source")?))
            })
        };
        assert_eq!(refusal(&["depth"]).unwrap_err(), "this program needs --source");
        assert_eq!(
            refusal(&["depth", "pair"]).unwrap_err(),
            "this program needs --source, but was given --pair"
        );
    }
}
