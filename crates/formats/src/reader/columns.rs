//! Which columns of a file hold what: one rule for text and Parquet, and for edges, vertices and initial values.
//!
//! The user's choice comes first, and then the [well-known names](super::names). Positions decide only where a
//! file has no names. Whatever these leave open is refused, with the option that would settle it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use lockstep_program::Weights;
use lockstep_protocol::{ColumnRole, Delimiter, Ids, InputSpec};

use super::names;
use super::schema::{Schema, Unit, Written};
use crate::id_type::IdNotes;

/// A number in an option may be a column's name or its position. One of these before it says which.
const AS_NAME: &str = "name:";
const AS_POSITION: &str = "position:";

/// What the rows of a table are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    Edges,
    Vertices,
    InitialValues,
    /// Its columns are chosen as those of initial values are, and its rows are read as edges.
    Labels,
}

impl Table {
    pub(crate) fn roles(self) -> &'static [ColumnRole] {
        match self {
            Table::Edges => &[ColumnRole::Source, ColumnRole::Target, ColumnRole::Weight],
            Table::Vertices => &[ColumnRole::Vertex],
            Table::InitialValues | Table::Labels => &[ColumnRole::InitialId, ColumnRole::InitialValue],
        }
    }

    /// How many columns each row must have.
    pub(crate) fn needed_columns(self) -> usize {
        self.roles().len().min(2)
    }

    /// How many of its first roles are ids.
    pub(crate) fn id_columns(self) -> usize {
        if matches!(self, Table::Edges | Table::Labels) { 2 } else { 1 }
    }

    pub(crate) fn option(self) -> &'static str {
        match self {
            Table::Edges => "--columns SOURCE,TARGET[,WEIGHT]",
            Table::Vertices => "--vertex-column ID",
            Table::InitialValues | Table::Labels => "--initial-columns ID,VALUE",
        }
    }

    /// What to pass for a first line that may be a header or a row.
    pub(crate) fn header_advice(self) -> &'static str {
        match self {
            Table::Edges => "pass --no-header if it is an edge, or else --header",
            Table::Vertices => {
                "pass --vertex-column position:1 if it is a row, or else the column's name, such as id or name:0"
            }
            Table::InitialValues | Table::Labels => {
                "pass --initial-columns position:1,position:2 if it is a row, or else the columns' names, such as \
                 name:0,name:1"
            }
        }
    }

    pub(crate) fn needs(self) -> &'static str {
        match self {
            Table::Edges => "a source and a target",
            Table::Vertices => "an id",
            Table::InitialValues | Table::Labels => "an id and a value",
        }
    }
}

/// What the job wants from the files of one input.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub(crate) table: Table,
    pub(crate) weights: Weights,
    pub(crate) ids: Ids,
    pub(crate) are_ids_inferred: bool,
    /// The names or positions that the user gave, if any.
    pub(crate) names: Vec<String>,
    pub(crate) header: Option<bool>,
    pub(crate) delimiter: Option<Delimiter>,
    pub(crate) quotes: Option<bool>,
    pub(crate) is_undirected: bool,
    /// Whether the job gives the same answer if every edge is reversed.
    pub(crate) ignores_direction: bool,
    /// Whether the numbers beside the ids are seeds' weights, and so may be named and typed as weights are.
    pub(crate) values_are_weights: bool,
    /// Whether the table is that of `--within` or `--without`.
    pub(crate) is_of_subgraph: bool,
    /// The names of the columns that are read as a program's properties.
    pub(crate) properties: Vec<String>,
    /// This is there if the table is text that a job has written.
    pub(crate) written: Option<Written>,
    /// Whether a weight that is no number is passed on as NaN, since its edge may yet be left out.
    pub(crate) defers_weights: bool,
    /// It is that of the input's first file, and all other files must agree with it.
    pub(crate) schema: OnceLock<Schema>,
    /// Where the reader notes the numeric ids that it meets.
    pub(crate) id_notes: Arc<IdNotes>,
}

/// Positions, from 0. A vertex is a source without a target, and an initial value is read as its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Columns {
    pub(crate) source: usize,
    pub(crate) target: Option<usize>,
    pub(crate) weight: Option<usize>,
}

impl Columns {
    /// Whether no other column comes before or between these.
    pub(crate) fn are_leading(self) -> bool {
        self.source == 0 && matches!(self.target, None | Some(1)) && matches!(self.weight, None | Some(2))
    }
}

impl Request {
    pub(crate) fn new(table: Table, input: &InputSpec, weights: Weights, schema: Option<&Schema>) -> Request {
        let (names, header) = match table {
            Table::Edges => (input.columns.clone(), input.header),
            // What the user says about the edges' header must not cost the other inputs their first row.
            Table::Vertices => (Vec::from_iter(input.vertex_column.clone()), None),
            Table::InitialValues | Table::Labels => (input.initial_columns.clone(), None),
        };
        Request {
            table,
            weights,
            ids: input.ids,
            are_ids_inferred: input.are_ids_inferred,
            names,
            header,
            delimiter: input.delimiter,
            quotes: input.quotes,
            is_undirected: input.undirected,
            ignores_direction: input.undirected || input.ignores_direction,
            values_are_weights: false,
            is_of_subgraph: false,
            properties: Vec::new(),
            written: schema.and_then(|it| it.written.clone()),
            defers_weights: false,
            schema: schema.cloned().map_or_else(OnceLock::new, OnceLock::from),
            id_notes: Arc::default(),
        }
    }

    /// Whether a job has written the table as text, so that each line is a row and each id stands for itself.
    pub(crate) fn is_output(&self) -> bool {
        self.written.is_some()
    }

    /// Returns the schema of a part of the table that has rows and no header, if there is one.
    pub(crate) fn unnamed_part(&self) -> Option<&Schema> {
        let schema = self.schema.get()?;
        [schema].into_iter().chain(&schema.variants).find(|it| it.file_without_names().is_some())
    }

    /// Returns a property whose well-known name has made it an id, although enough other columns are there for the ids.
    pub(crate) fn property_taken_for_an_id(&self) -> Option<&String> {
        let Schema { names, positions, .. } = self.schema.get().filter(|_| self.names.is_empty())?;
        let could_be_an_id = |name: &&String| {
            !self.properties.contains(name) && !names::is_row_label(name) && !names::is_weight(name)
        };
        let ids = self.table.id_columns();
        let taken = positions[..ids]
            .iter()
            .filter_map(|&at| names.get(at))
            .find(|name| self.properties.contains(name));
        taken.filter(|_| names.iter().filter(could_be_an_id).count() >= ids)
    }

    /// The user's columns, from 0, if all of them are given as positions.
    pub(crate) fn positions(&self) -> Option<Vec<usize>> {
        let position = |word: &String| without(AS_POSITION, word).parse::<usize>().ok()?.checked_sub(1);
        self.names.iter().map(position).collect::<Option<_>>().filter(|_| !self.names.is_empty())
    }

    /// Whether the user has marked the columns as positions, and so says that their line need be no header.
    pub(crate) fn insists_on_positions(&self) -> bool {
        self.positions().is_some() && self.names.iter().any(|word| word.starts_with(AS_POSITION))
    }

    /// Whether the user's columns can only be names. `0,1` may be positions that count from 0 by mistake.
    pub(crate) fn gives_names(&self) -> bool {
        self.names.iter().any(|word| without(AS_POSITION, word).parse::<usize>().is_err())
    }

    /// Whether a line with these fields names the wanted columns.
    pub(crate) fn is_named_by(&self, fields: &[&str]) -> bool {
        let has = |is_wanted: &dyn Fn(&str) -> bool| fields.iter().any(|field| is_wanted(field));
        if self.gives_names() {
            return self
                .names
                .iter()
                .all(|word| has(&|field| field.eq_ignore_ascii_case(without(AS_NAME, word))));
        }
        match self.table {
            Table::Edges => has(&names::is_source) && has(&names::is_target),
            _ => has(&names::is_id),
        }
    }

    /// Chooses among the `width` columns of a file that does not name them.
    pub(crate) fn by_position(&self, file: &str, width: usize) -> Result<Columns, String> {
        let positions = match self.positions() {
            Some(positions) => positions,
            None if self.names.is_empty() => self.leading(width)?,
            None => {
                return Err(format!(
                    "choosing the columns {:?} needs a header that names them, and this line is none; add one, or \
                     give positions from 1 in {}. A name that is a number is written as {AS_NAME}0",
                    self.names,
                    self.table.option()
                ));
            }
        };
        if let Some(beyond) = positions.iter().find(|&&at| at >= width).filter(|_| !self.names.is_empty()) {
            return Err(format!("there is no column {}, as this row has {width}; count from 1", beyond + 1));
        }
        self.settle(Schema { file: file.to_owned(), width, positions, ..Schema::default() })
    }

    /// Chooses among the columns that a header names.
    pub(crate) fn by_name(&self, file: &str, present: &[&str]) -> Result<Columns, String> {
        self.by_typed_name(file, present, Vec::new(), false)
    }

    /// As [`Self::by_name`], for columns that have `units`. `is_output` says that a job has written the file.
    pub(crate) fn by_typed_name(
        &self,
        file: &str,
        present: &[&str],
        units: Vec<Unit>,
        is_output: bool,
    ) -> Result<Columns, String> {
        if present.len() < self.table.needed_columns() {
            return Err(format!("each row needs {}, but the columns are {present:?}", self.table.needs()));
        }
        let data: Vec<usize> = (0..present.len()).filter(|&at| !names::is_row_label(present[at])).collect();
        let positions = if !self.names.is_empty() {
            self.as_given(present)?
        } else if is_output && self.starts_from_first_value(present) {
            // A program that has several values names them itself, and the first is the one to start from.
            let is_value = |name: &&str| names::VALUES.iter().any(|words| names::is_among(name, words));
            if let Some(named @ 2..) = present.iter().position(is_value) {
                let (first, named) = (present[1], present[named]);
                return Err(format!(
                    "either {first:?}, its first value, or {named:?} may be meant; choose with {}",
                    self.table.option()
                ));
            }
            self.leading(present.len())?
        } else if data.len() >= self.table.needed_columns()
            && names::only_count(&Vec::from_iter(data.iter().map(|&at| present[at])))
        {
            let leading = self.leading(data.len())?;
            if data.len() > leading.len() {
                return Err(self.unsettled(present));
            }
            leading.into_iter().filter_map(|nth| data.get(nth).copied()).collect()
        } else {
            self.by_well_known_names(file, present, &data)?
        };
        let names = present.iter().map(|&name| name.to_owned()).collect();
        self.settle(Schema {
            file: file.to_owned(),
            names,
            units,
            width: present.len(),
            positions,
            ..Schema::default()
        })
    }

    /// Whether a job's output with these columns gives its first value, under whatever name.
    fn starts_from_first_value(&self, present: &[&str]) -> bool {
        match self.table {
            Table::Edges => false,
            Table::Vertices => true,
            Table::InitialValues => !self.values_are_weights,
            Table::Labels => !present.iter().any(|name| names::is_among(name, names::VALUES[0])),
        }
    }

    /// For a file with an index that has no name and does more than count the rows from 0. That may hold the ids,
    /// unless the user or the `chosen` column's name says otherwise.
    pub(crate) fn check_beside_an_index(&self, chosen: &str) -> Result<(), String> {
        if self.table == Table::Edges || !self.names.is_empty() || names::is_id(chosen) {
            return Ok(());
        }
        Err(format!(
            "the ids could be in the column {chosen:?} or in pandas' index, which has no name; pass {}, or name \
             the index id and write it with index=True",
            self.table.option()
        ))
    }

    fn leading(&self, width: usize) -> Result<Vec<usize>, String> {
        if self.table == Table::Edges && width > 3 {
            return Err(format!(
                "there are {width} columns, and no names say which are the source and the target; pass {} with \
                 positions from 1, such as --columns 1,2",
                self.table.option()
            ));
        }
        Ok((0..self.table.roles().len()).collect())
    }

    fn as_given(&self, present: &[&str]) -> Result<Vec<usize>, String> {
        let option = self.table.option();
        let find = |word: &String| {
            let name = without(AS_NAME, word);
            let all = || 0..present.len();
            let mut found: Vec<usize> = all().filter(|&at| present[at] == name).collect();
            if found.is_empty() {
                found.extend(all().filter(|&at| present[at].eq_ignore_ascii_case(name)));
            }
            match found[..] {
                [at] => Ok(at),
                [] => Err(format!("there is no column {name:?}; choose {option} from {present:?}")),
                _ => Err(format!(
                    "{present:?} has several columns {name:?}; give positions from 1 in {option}"
                )),
            }
        };
        let positions = self.positions().filter(|all| all.iter().all(|&at| at < present.len()));
        match (self.names.iter().map(find).collect::<Result<Vec<_>, _>>(), positions) {
            (Ok(named), Some(positions)) if named != positions => {
                let spelt =
                    |prefix| Vec::from_iter(self.names.iter().map(|it| format!("{prefix}{it}"))).join(",");
                let flag = option.split(' ').next().unwrap_or(option);
                Err(format!(
                    "among the columns {present:?}, {} could be names or positions from 1; pass {flag} {} or {flag} {}",
                    spelt(""),
                    spelt(AS_NAME),
                    spelt(AS_POSITION)
                ))
            }
            (named, positions) => named.or_else(|error| positions.ok_or(error)),
        }
    }

    fn unsettled(&self, present: &[&str]) -> String {
        let (needs, option) = (self.table.needs(), self.table.option());
        format!("the names of the columns {present:?} do not say which are {needs}; pass {option}")
    }

    /// `data` are the columns that are not row labels.
    fn by_well_known_names(
        &self,
        file: &str,
        present: &[&str],
        data: &[usize],
    ) -> Result<Vec<usize>, String> {
        let all = |is_wanted: &dyn Fn(&str) -> bool| {
            Vec::from_iter(data.iter().copied().filter(|&at| is_wanted(present[at])))
        };
        let best = |lists: [&[&str]; 2]| {
            let mut found = lists.into_iter().map(|words| all(&|name| names::is_among(name, words)));
            found.find(|found| !found.is_empty()).unwrap_or_default()
        };
        let unsettled = || self.unsettled(present);
        let values = match self.table {
            _ if self.values_are_weights => [names::WEIGHTS[0], names::VALUES[0]],
            // A rank or a score is no label, where another column could be.
            Table::Labels if data.len() > 2 => [names::VALUES[0], &[]],
            _ => names::VALUES,
        };
        match self.table {
            Table::Edges => {
                let [source, target] = match (&all(&names::is_source)[..], &all(&names::is_target)[..], data)
                {
                    (&[source], &[target], _) => [source, target],
                    _ if let Some(ends) = names::paired_ends(present) => ends,
                    (.., &[one, other])
                        if self.ignores_direction && names::may_be_ends([present[one], present[other]]) =>
                    {
                        [one, other]
                    }
                    _ => return Err(unsettled()),
                };
                if let [weight] = best(names::WEIGHTS)[..] {
                    return Ok(vec![source, target, weight]);
                }
                let mut others = all(&|name| !names::is_edge_label(name));
                others.retain(|at| ![source, target].contains(at));
                if self.weights == Weights::Ignored || others.is_empty() {
                    return Ok(vec![source, target]);
                }
                let ends = format!("--columns {},{}", present[source], present[target]);
                Err(format!(
                    "this job uses weights, and the names of the columns {present:?} do not say which holds them; \
                     pass {ends},WEIGHT to choose one, or {ends} to give every edge a weight of 1"
                ))
            }
            Table::Vertices => match (data, &best(names::IDS)[..]) {
                (&[only], []) if self.properties.iter().any(|name| name == present[only]) => Err(format!(
                    "its only column {:?} is a property; add the ids, or pass {} if it holds them too",
                    present[only],
                    self.table.option()
                )),
                (&[id], _) | (_, &[id]) => Ok(vec![id]),
                _ => Err(unsettled()),
            },
            Table::InitialValues | Table::Labels => match (data, &best(names::IDS)[..], &best(values)[..]) {
                (_, &[id], &[value]) => Ok(vec![id, value]),
                (&[one, other], &[id], [])
                    if self.values_are_weights && names::is_weight(present[one + other - id]) =>
                {
                    Ok(vec![id, one + other - id])
                }
                (_, &[id], []) if self.values_are_weights => Err(format!(
                    "the names of the columns {present:?} do not say which holds the seeds' weights; pass \
                     --seed-columns {0},WEIGHT to choose one, or --seed-columns {0} if all seeds count alike",
                    present[id]
                )),
                (&[one, other], &[id], []) if names::is_row_number(present[one + other - id]) => {
                    Err(unsettled())
                }
                (&[one, other], &[id], []) => Ok(vec![id, one + other - id]),
                (&[one, other], [], &[value]) => Ok(vec![one + other - value, value]),
                // Another tool may have rewritten a job's output.
                (_, [0], [])
                    if data.len() > 2 && names::is_named_as_a_part(file) && file.ends_with(".parquet") =>
                {
                    Ok(vec![0, 1])
                }
                _ => Err(unsettled()),
            },
        }
    }

    /// Checks a file's `schema` against the table's, and leaves out a weight that the program does not use.
    fn settle(&self, schema: Schema) -> Result<Columns, String> {
        let used = if self.weights == Weights::Ignored { 2 } else { 3 };
        let first = self.schema.get_or_init(|| Schema { written: self.written.clone(), ..schema.clone() });
        self.check_agreement(&schema, first, 0..used)?;
        for variant in &first.variants {
            // A part without a header may be meant for any of the table's headers, so they must all have its order.
            let from = if variant.file_without_names().is_some() { 0 } else { self.table.id_columns() };
            self.check_agreement(&schema, variant, from..used)?;
        }
        if self.names.is_empty() && schema.file_without_names().is_some() && self.unnamed_part().is_none() {
            return Err(format!(
                "there is no header, unlike in the parts before it; give all files the same header, or pass {} with \
                 positions from 1",
                self.table.option()
            ));
        }
        let positions = &schema.positions;
        if (1..positions.len()).any(|role| positions[..role].contains(&positions[role])) {
            return Err(format!("one column is chosen twice; correct {}", self.table.option()));
        }
        let position = |role| positions.get(role).copied().filter(|_| role < used);
        Ok(Columns { source: positions[0], target: position(1), weight: position(2) })
    }

    fn check_agreement(&self, schema: &Schema, other: &Schema, roles: Range<usize>) -> Result<(), String> {
        // The user's choice holds for all files.
        let agrees = |role| match &self.names[..] {
            [] => schema.agrees_with(other, role, self.table == Table::Edges && role < 2),
            _ => {
                let [own, others] = [schema, other].map(|it| it.positions.get(role));
                own == others || schema.has_the_same_name(other, role)
            }
        };
        if !roles.clone().all(agrees) {
            let describe = |schema: &Schema| {
                Vec::from_iter(schema.describe(self.table.roles()).iter().map(ToString::to_string)).join(", ")
            };
            return Err(format!(
                "here {}, but in {} {}; give all files the same header, or pass {}",
                describe(schema),
                other.file,
                describe(other),
                self.table.option()
            ));
        }
        schema.check_units(other, roles.end, &self.properties)
    }
}

/// Takes `prefix` off a number. Before anything else it is part of a name, as in Neo4j's `name:ID`.
fn without<'a>(prefix: &str, word: &'a str) -> &'a str {
    word.strip_prefix(prefix).filter(|rest| rest.parse::<usize>().is_ok()).unwrap_or(word)
}
