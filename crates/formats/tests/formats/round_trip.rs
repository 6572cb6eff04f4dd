//! A table is the same graph in every format, split and order of columns, and an output is read back as it was written.

use std::collections::BTreeSet;
use std::fs;

use fastrand::Rng;
use lockstep_formats::{Column, Head, PartWriter};
use lockstep_protocol::{IdTable, Ids, InputSpec, OutputFormat, VertexTable};

use crate::support::{Folder, amounts, assert_bad_input, spelled, table_rows, with_columns};

#[test]
fn a_random_table_is_one_graph_however_it_is_stored_and_so_are_its_outputs() {
    let (folder, mut random) = (Folder::new(), Rng::with_seed(1));
    folder.python(include_str!("round_trip.py"));
    let tables: Vec<(Ids, bool, Vec<[String; 4]>)> =
        serde_json::from_slice(&fs::read(folder.input("tables.json").edges).unwrap()).unwrap();
    for (number, (ids, has_one_schema, rows)) in tables.into_iter().enumerate() {
        let input = InputSpec { ids, quotes: Some(true), ..folder.input(&number.to_string()) };
        let with = |column: usize| {
            Ok(Vec::from_iter(rows.iter().map(|it| format!("{}|{}|{}", it[0], it[1], it[column]))))
        };
        let edges = spelled(&input).map(|(edges, _)| edges);
        match has_one_schema {
            true => assert_eq!(edges, with(2), "table {number}"),
            false => assert_bad_input(edges, &["\"cost\"", "\"length\""]),
        }
        match amounts(&input) {
            Err(refusal) if refusal.to_string().contains("is compressed, but properties") => {}
            found => assert_eq!(found, with(3), "table {number}"),
        }

        let mut vertices = BTreeSet::from_iter(rows.iter().flat_map(|row| row[..2].to_vec()));
        // Only Parquet or quotes can bring these into a graph.
        vertices.extend(
            ["\\N", " ", " a", "\u{feff}a"]
                .map(String::from)
                .into_iter()
                .filter(|_| ids == Ids::String && random.bool()),
        );
        let vertices = Vec::from_iter(vertices);
        let labelled = Vec::from_iter(
            (0..vertices.len()).map(|nth| [nth, random.usize(..=nth)].map(|at| vertices[at].clone())),
        );
        let parts = Vec::from_iter(labelled.chunk_by(|_, _| random.bool()));
        for format in [OutputFormat::Tsv, OutputFormat::Csv, OutputFormat::Parquet] {
            feed_back(ids, format, &parts);
        }
    }
}

#[test]
fn an_output_gives_the_weights_and_labels_that_it_names() {
    let (folder, ids) = (Folder::new(), Column::I64(&[5]));
    let heads = ["degree", "weight", "value"].map(|name| Head::new(name, ids.kind()));
    let mut writer = PartWriter::new(OutputFormat::Parquet, ids.kind(), &heads, Vec::new()).unwrap();
    writer.write(ids, &[Column::I64(&[1]), Column::I64(&[2]), Column::I64(&[3])]).unwrap();
    let url = folder.write("part-00000.parquet", writer.finish().unwrap()).edges;
    let bare = folder.write("edges.csv", "src,dst\n");
    assert_eq!(spelled(&InputSpec { labels: Some(url.clone()), ..bare.clone() }).unwrap().0, ["5|3|1"]);
    let seeds = Some(IdTable { url, columns: vec![], may_have_weights: true });
    assert_eq!(f64::from(table_rows(&InputSpec { seeds, ..bare }, VertexTable::Seeds).unwrap()[0].1), 2.0);
}

#[test]
fn an_output_whose_later_value_is_named_as_an_initial_one_needs_a_choice() {
    let (folder, ids) = (Folder::new(), Column::I64(&[5]));
    let heads = ["heat", "rank"].map(|name| Head::new(name, ids.kind()));
    let mut writer = PartWriter::new(OutputFormat::Parquet, ids.kind(), &heads, Vec::new()).unwrap();
    writer.write(ids, &[Column::I64(&[1]), Column::I64(&[2])]).unwrap();
    let initial = Some(folder.write("part-00000.parquet", writer.finish().unwrap()).edges);
    let input = InputSpec { initial, ..folder.write("edges.csv", "src,dst\n") };
    let refusal = table_rows(&input, VertexTable::ALL[0]).unwrap_err();
    assert!(format!("{refusal:?}").contains("--initial-columns"), "{refusal:?}");
    let chosen = InputSpec { initial_columns: vec!["id".into(), "rank".into()], ..input };
    assert_eq!(f64::from(table_rows(&chosen, VertexTable::ALL[0]).unwrap()[0].1), 2.0);
}

/// Each row has an id and its label.
fn feed_back(ids: Ids, format: OutputFormat, parts: &[&[[String; 2]]]) {
    let (folder, rows) = (Folder::new(), parts.concat());
    let name = |nth: usize| format!("part-{:05}.{}", 3 * nth, format.extension());
    for (nth, rows) in parts.iter().enumerate() {
        let texts = [0, 1].map(|at| Vec::from_iter(rows.iter().map(|row| row[at].clone())));
        let numbers =
            texts.each_ref().map(|texts| Vec::from_iter(texts.iter().flat_map(|it| it.parse::<i64>())));
        let [own, labels] = [0, 1].map(|at| match ids {
            Ids::Number => Column::I64(&numbers[at]),
            Ids::String => Column::Text(&texts[at]),
            Ids::Binary => Column::Bytes(&texts[at]),
        });
        let (heats, ages) = (vec![0.25; rows.len()], vec![7; rows.len()]);
        let records = [("heat", Column::F64(&heats)), ("age", Column::U64(&ages))];
        for (output, columns) in [("labels", &[("value", labels)][..]), ("records", &records)] {
            let (heads, columns): (Vec<_>, Vec<_>) =
                columns.iter().map(|&(name, it)| (Head::new(name, it.kind()), it)).unzip();
            let mut writer = PartWriter::new(format, own.kind(), &heads, Vec::new()).unwrap();
            writer.write(own, &columns).unwrap();
            folder.write(&format!("{output}/{}", name(nth)), writer.finish().unwrap());
        }
    }
    for output in ["labels", "records"] {
        folder.write_receipt(output);
    }
    let (bare, url) =
        (InputSpec { ids, ..folder.write("edges.csv", "src,dst\n") }, |name: &str| folder.input(name).edges);
    let ids_of = |rows: &[[String; 2]]| Vec::from_iter(rows.iter().map(|row| row[0].clone()));
    let as_edges = Vec::from_iter(rows.iter().map(|[id, label]| format!("{id}|{label}|1")));
    assert_eq!(
        spelled(&InputSpec { labels: Some(url("labels")), ..bare.clone() }),
        Ok((as_edges, vec![])),
        "{parts:?}"
    );
    let last = parts.len() - 1;
    for (name, rows) in [("labels".to_owned(), &rows[..]), (format!("labels/{}", name(last)), parts[last])] {
        assert_eq!(
            spelled(&InputSpec { vertices: Some(url(&name)), ..bare.clone() }),
            Ok((vec![], ids_of(rows))),
            "{parts:?}"
        );
    }
    let table = |may_have_weights| {
        // Only a choice makes a weight of a column that is named otherwise.
        let is_chosen = may_have_weights && format == OutputFormat::Parquet;
        let columns = if is_chosen { vec!["id".into(), "heat".into()] } else { vec![] };
        Some(IdTable { url: url("records"), columns, may_have_weights })
    };
    let input =
        InputSpec { initial: Some(url("records")), seeds: table(true), targets: table(false), ..bare };
    for (table, number) in VertexTable::ALL.into_iter().zip([0.25, 0.25, 1.0]) {
        let (found, numbers): (Vec<_>, Vec<_>) = table_rows(&input, table).unwrap().into_iter().unzip();
        assert_eq!(found, ids_of(&rows), "{table:?} in {format:?}");
        assert!(numbers.into_iter().all(|it| f64::from(it) == number), "{table:?} in {format:?}");
    }
}

#[test]
fn an_output_of_an_earlier_release_is_read_as_edges_only_by_chosen_columns() {
    let folder = Folder::new();
    folder.write("routes/part-00000.tsv", "107\t14.0\t100\n");
    folder.write_receipt("routes");
    assert_bad_input(spelled(&folder.input("routes")), &["a job's output", "--columns"]);
    assert_eq!(spelled(&with_columns(folder.input("routes"), &["3", "1"])).unwrap().0, ["100|107|1"]);
}
