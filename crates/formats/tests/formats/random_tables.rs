//! Random tables with empty cells, quotes and extra columns in any order, read as DuckDB and pandas read them.

use std::fs;

use lockstep_formats::{Error, Result, Weights};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, read, string_edges, with_columns};

fn edges(input: InputSpec, ids: &str) -> Result<Vec<String>> {
    if ids == "string" {
        return string_edges(input);
    }
    let edges = read(&input, Weights::Any, 3)?.edges;
    Ok(edges.iter().map(|(source, target, weight)| format!("{source}|{target}|{weight}")).collect())
}

#[test]
fn a_random_table_is_read_as_duckdb_and_pandas_read_it_or_refused() {
    let folder = Folder::new();
    folder.python(include_str!("random_tables.py"));
    let text_of = |name: &str| fs::read_to_string(folder.input(name).edges).ok();
    let (listing, mut read_without_options) = (text_of("tables.tsv").unwrap(), 0);
    for line in listing.lines() {
        let [name, ids, columns, is_sound] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        let expected =
            text_of(&format!("{name}.edges")).map(|text| Vec::from_iter(text.lines().map(String::from)));
        let refusal = |input| match edges(input, ids) {
            Ok(found) => {
                assert_eq!(Some(found), expected, "{line}\n{}", text_of(name).unwrap_or_default());
                None
            }
            Err(Error::BadInput(why)) => Some(why),
            Err(error) => panic!("{line}: {error}"),
        };
        read_without_options += usize::from(refusal(folder.input(name)).is_none());
        let told = with_columns(folder.input(name), &Vec::from_iter(columns.split(',')));
        let refusal = refusal(InputSpec { quotes: Some(true), ..told });
        assert!(
            refusal.is_none() || is_sound == "False",
            "{line} is refused despite its options: {refusal:?}"
        );
    }
    let tables = listing.lines().count();
    println!("{read_without_options} of {tables} tables were read without options");
    assert!(2 * read_without_options > tables);
}

#[test]
fn a_list_is_read_as_it_was_written_or_refused_with_or_without_a_header_or_an_index() {
    let folder = Folder::new();
    folder.python(include_str!("unnamed_tables.py"));
    let text_of = |name: &str| fs::read_to_string(folder.input(name).edges).unwrap();
    let listing = text_of("tables.tsv");
    assert!(listing.lines().count() > 200);
    for line in listing.lines() {
        let [name, ids, has_header, columns, needs_no_option] = line.split('\t').collect::<Vec<_>>()[..]
        else {
            panic!("{line}")
        };
        let expected = Ok(Vec::from_iter(text_of(&format!("{name}.edges")).lines().map(String::from)));
        let found = edges(folder.input(name), ids);
        let may_be_refused = needs_no_option == "False" && matches!(found, Err(Error::BadInput(_)));
        assert!(may_be_refused || found == expected, "{line}: {found:?}\n{}", text_of(name));
        let told = with_columns(folder.input(name), &Vec::from_iter(columns.split(',')));
        assert_eq!(edges(InputSpec { header: Some(has_header == "True"), ..told }, ids), expected, "{line}");
    }
}
