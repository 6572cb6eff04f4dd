//! A column means the same in all files of a table, and a row's ids and numbers arrive together and exactly.

use lockstep_formats::{Listing, Weights};
use lockstep_program::NumberKind;
use lockstep_protocol::{IdTable, Ids, InputSpec, VertexTable};

use crate::support::{Folder, amounts, assert_bad_input, edges, read, table_rows, with_columns};

#[test]
fn a_comment_among_rows_shifts_no_property() {
    let folder = Folder::new();
    for text in
        ["src,dst,amount\n1,2,5\n#2,1,7\n# in prose\n2,3,60\n", "dst,amount,src\n2,5,1\n#1,7,2\n3,60,2\n"]
    {
        assert_eq!(amounts(&folder.write("edges.csv", text)).unwrap(), ["1|2|5", "2|3|60"]);
    }
}

#[test]
fn properties_go_by_each_files_own_header() {
    let folder = Folder::new();
    folder.write("a.csv", "buyer,seller,amount\n1,2,5\n");
    folder.write("b.csv", "seller,buyer,amount\n3,4,7\n");
    folder.write("c.csv", "user,user,amount\n5,6,9\n");
    assert_eq!(amounts(&with_columns(folder.input(""), &["1", "2"])).unwrap(), ["1|2|5", "3|4|7", "5|6|9"]);
}

#[test]
fn an_integer_in_text_is_exact_or_refused() {
    let folder = Folder::new();
    for (cell, exact) in [
        ("1700000000123456789.0", Some(1_700_000_000_123_456_789)),
        ("-1.700000000123456789e18", Some(-1_700_000_000_123_456_789)),
        ("2.50e1", Some(25)),
        ("-9223372036854775809", None),
        ("9007199254740993.5", None),
        ("4503599627370496.5", None),
    ] {
        let input = folder.write("edges.csv", format!("src,dst,amount\n1,2,{cell}\n"));
        assert_eq!(amounts(&input).ok(), exact.map(|it: i64| vec![format!("1|2|{it}")]), "{cell}");
        let input =
            InputSpec { initial: Some(folder.write("initial", format!("5 {cell}\n")).edges), ..input };
        let (_, number) = table_rows(&input, VertexTable::Initial).unwrap()[0];
        assert_eq!(NumberKind::I64.word_of(number).ok(), exact.map(i64::cast_unsigned), "{cell}");
        assert_eq!(Ok(f64::from(number)), cell.parse());
    }
    assert_bad_input(
        amounts(&folder.write("edges.csv", "src,dst,amount\n1,2,1.00000000000000000001\n")),
        &["whole number"],
    );
}

#[test]
fn a_column_has_one_unit_in_all_files() {
    let folder = Folder::new();
    folder.python(
        "import os
for name, types in dict(
    times=[pa.timestamp('ns'), pa.timestamp('us')],
    dates=[pa.date32(), pa.timestamp('ms')],
    durations=[pa.duration('s'), pa.duration('ms')],
    alike=[pa.duration('us')] * 2,
).items():
    os.mkdir(name)
    for nth, it in enumerate(types):
        pq.write_table(pa.table({'src': [1], 'dst': [2], 'amount': pa.array([5], it)}), f'{name}/{nth}.parquet')
pl.read_parquet('alike/0.parquet').write_parquet('alike/2.parquet')",
    );
    let weighted = |name| with_columns(folder.input(name), &["src", "dst", "amount"]);
    for (name, units) in [
        ("times", ["in nanoseconds", "in microseconds"]),
        ("dates", ["in days", "in milliseconds"]),
        ("durations", ["in seconds", "in milliseconds"]),
    ] {
        assert_bad_input(amounts(&folder.input(name)), &units);
        assert!(read(&weighted(name), Weights::Ignored, 1).is_ok());
    }
    assert_bad_input(read(&weighted("durations"), Weights::Any, 1), &["in seconds"]);
    assert_eq!(edges(&weighted("alike")), [(1, 2, 5.0); 3]);
}

#[test]
fn two_names_are_one_column_only_if_they_mean_the_same() {
    let folder = Folder::new();
    let two = |first, second| {
        folder.write("table/a", first);
        folder.write("table/b", second);
        folder.input("table")
    };
    assert_eq!(
        edges(&two("src,dst,weight\n1,2,5\n", "from,to,edge_weight\n3,4,6\n")),
        [(1, 2, 5.0), (3, 4, 6.0)]
    );
    let mixed = two("src,dst,length\n1,2,5\n", "src,dst,cost\n3,4,6\n");
    assert_bad_input(read(&mixed, Weights::Any, 1), &["\"length\"", "\"cost\""]);
    assert_eq!(edges(&with_columns(mixed, &["1", "2", "3"])).len(), 2);
    let graph = folder.write("edges", "1 2\n");
    let initial = Some(two("id,age\n1,5\n", "id,height\n2,6\n").edges);
    assert_bad_input(
        table_rows(&InputSpec { initial, ..graph.clone() }, VertexTable::Initial),
        &["\"age\"", "\"height\""],
    );
    let vertices = Some(two("id,age\n1,5\n", "age\n6\n").edges);
    assert_bad_input(read(&InputSpec { vertices, ..graph }, Weights::Any, 1), &["\"id\"", "\"age\""]);
}

#[test]
fn neither_row_numbers_nor_further_seeds_pass_for_values() {
    let folder = Folder::new();
    let graph = folder.write("edges", "1 2\n");
    let seeds = |text| {
        let table =
            IdTable { url: folder.write("table", text).edges, columns: vec![], may_have_weights: true };
        table_rows(&InputSpec { seeds: Some(table), ..graph.clone() }, VertexTable::Seeds)
    };
    for text in ["5 7 9\n", "5 7\n", "5,7\n", "5\t7\t9\n11\t13\t15\n"] {
        assert_bad_input(seeds(text), &["--seed-columns"]);
    }
    assert_eq!(seeds("index,id\n0,5\n1,7\n").unwrap(), seeds("5\n7\n").unwrap());
    assert_eq!(seeds("5 7\n9 2\n").unwrap(), seeds("id,weight\n5,7.0\n9,2.0\n").unwrap());
    for text in ["index,id\n0,5\n", "id,component,score\n5,4,99\n"] {
        let labels = Some(folder.write("table", text).edges);
        assert_bad_input(Listing::list(&InputSpec { labels, ..graph.clone() }), &["--initial-columns"]);
    }
}

#[test]
fn the_least_weight_is_compared_in_the_columns_own_type() {
    let folder = Folder::new();
    folder.python(
        "import numpy
for kind in 'float16', 'float32', 'float64':
    at = numpy.dtype(kind).type(0.9)
    weights = numpy.array([at, numpy.nextafter(at, -at)])
    pq.write_table(pa.table({'src': [1, 3], 'dst': [2, 4], 'weight': weights}), f'{kind}.parquet')
pq.write_table(pa.table({'src': [5], 'dst': [6], 'weight': [float(numpy.float32(0.9))]}), 'widened.parquet')",
    );
    let kept = |name| {
        read(&InputSpec { min_weight: Some(0.9), ..folder.input(name) }, Weights::Ignored, 1).unwrap().edges
    };
    assert_eq!(kept("float*"), [(1, 2, 1.0); 3]);
    assert_eq!(kept("{float64,widened}.parquet"), [(1, 2, 1.0)]);
    // Beside the equal weight of 32 bits, the widened one passes too.
    assert_eq!(kept("{float32,widened}.parquet"), [(1, 2, 1.0), (5, 6, 1.0)]);
}

#[test]
fn a_least_weight_is_refused_where_no_weight_is_read() {
    let folder = Folder::new();
    let list = |input| Listing::list(&InputSpec { min_weight: Some(0.5), ..input });
    let scores = folder.write("scores.csv", "a,b,score\n1,2,0.1\n");
    assert_bad_input(list(with_columns(scores.clone(), &["a", "b"])), &["--columns", "--min-weight"]);
    assert!(list(with_columns(scores, &["a", "b", "score"])).is_ok());
    for text in ["src,dst\n1,2\n", "1 2\n", "%%MatrixMarket matrix coordinate pattern general\n2 2 1\n1 2\n"]
    {
        assert_bad_input(list(folder.write("parts/a", text)), &["no weights", "--min-weight"]);
    }
    assert_bad_input(
        list(InputSpec { edges: "generated:web?scale=4".into(), ..InputSpec::default() }),
        &["no weights"],
    );
    folder.write("parts/a", "1 2\n");
    folder.write("parts/b", "2 3\n3 4 0.1\n");
    assert!(list(folder.input("parts")).is_ok());
}

#[test]
fn weights_that_begin_late_are_told_how_to_be_read() {
    let folder = Folder::new();
    let kept = |first: &str| {
        let input = folder.write("late.txt", first.to_owned() + &"1 2\n".repeat(20_000) + "2 3 0.1\n");
        read(&InputSpec { min_weight: Some(0.5), ..input }, Weights::Ignored, 1).map(|it| it.edges.len())
    };
    assert_bad_input(kept("5 7\n"), &["the first rows", "give the first row its weight of 1"]);
    assert_eq!(kept("5 7 1\n"), Ok(20_001));
}

#[test]
fn a_numbered_column_that_is_only_in_the_path_or_the_metadata_is_refused() {
    let folder = Folder::new();
    folder.python("import pandas as pd\npd.DataFrame({1: [16], 2: [3]}, pd.RangeIndex(15, 16, name=0)).to_parquet('indexed.parquet')");
    assert_bad_input(Listing::list(&folder.input("indexed.parquet")), &["--columns"]);
    for (key, text) in
        [("column0", "column1,column2\n16,3\n"), ("f0", "f1,f2\n16,3\n"), ("_c0", "16,3\n"), ("0", "16,3\n")]
    {
        folder.write(&format!("{key}=15/data.csv"), text);
        assert_bad_input(
            Listing::list(&folder.input(&format!("{key}=15"))),
            &[key, "only in the folder's name"],
        );
    }
    folder.write("named/v1=7/data.csv", "src,dst\n1,2\n");
    assert_eq!(edges(&folder.input("named")), [(1, 2, 1.0)]);
}

#[test]
fn a_column_in_the_path_is_refused_where_the_files_leave_its_role_open() {
    let folder = Folder::new();
    let by = |key: &str, text: &str| {
        for value in [15, 16] {
            folder.write(&format!("{key}/{key}={value}/data.csv"), text);
        }
        folder.input(key)
    };
    assert_bad_input(Listing::list(&by("Edge%20Weight", "src,dst\n1,2\n")), &["Edge Weight"]);
    assert_bad_input(Listing::list(&by("follower", "17,3\n")), &["follower", "--columns 1,2"]);
    for value in ["2.0", "NULL"] {
        folder.write(&format!("rated/rating={value}/data.csv"), "src,dst\n1,2\n");
    }
    assert_bad_input(read(&folder.input("rated"), Weights::Any, 1), &["rating", "could be the weight"]);
    let roads = by("km", "src,dst\n1,2\n");
    assert_bad_input(read(&roads, Weights::Any, 1), &["km", "could be the weight"]);
    assert!(read(&roads, Weights::Ignored, 1).is_ok());
    for input in [
        with_columns(roads, &["1", "2"]),
        by("index", "src,dst\n1,2\n"),
        by("lanes", "src,dst,cost\n1,2,3\n"),
    ] {
        assert_eq!(edges(&input).len(), 2);
    }
    let graph = folder.write("edges", "1 2\n");
    for key in ["weight", "trust"] {
        let seeds = |may_have_weights| {
            let table = IdTable { url: by(key, "id\n1\n").edges, columns: vec![], may_have_weights };
            Listing::list(&InputSpec { seeds: Some(table), ..graph.clone() })
        };
        assert_bad_input(seeds(true), &[key, "--seed-columns"]);
        assert!(seeds(false).is_ok());
    }
    let labels = |key, text| Listing::list(&InputSpec { labels: Some(by(key, text).edges), ..graph.clone() });
    for key in ["value", "component"] {
        assert_bad_input(labels(key, "id,size\n1,2\n"), &[key, "--initial-columns"]);
    }
    assert!(labels("rank", "id,value\n1,2\n").is_ok());
}

#[test]
fn a_key_with_several_numbers_is_a_column_whatever_its_name() {
    for start in ["day=", "eventDay=", "yyyymmdd=2024010", "y=2024/m=1/d=", "layover_minute=", "store_id="] {
        let below = |text: &str| {
            let folder = Folder::new();
            for end in [1, 2] {
                folder.write(&format!("{start}{end}/data.csv"), text);
            }
            (folder.input(""), folder)
        };
        let (named, _folder) = below("src,dst\n17,3\n");
        assert_eq!(read(&named, Weights::Ignored, 1).unwrap().edges, [(17, 3, 1.0); 2], "{start}");
        assert_bad_input(read(&named, Weights::Any, 1), &["could be the weight", "--columns src,dst"]);
        assert_eq!(edges(&with_columns(named, &["src", "dst"])), [(17, 3, 1.0); 2]);
        for (row, columns) in [("17,3\n", &["1", "2"][..]), ("17,3,1\n", &["1", "2", "3"])] {
            let (unnamed, _folder) = below(row);
            assert_bad_input(Listing::list(&unnamed), &["the source or the target", &columns.join(",")]);
            assert_eq!(edges(&with_columns(unnamed, columns)), [(17, 3, 1.0); 2]);
        }
    }
}

#[test]
fn a_second_column_is_the_weight_of_seeds_only_by_its_name_or_by_choice() {
    let folder = Folder::new();
    let weights = |header: &str, columns: &[&str]| {
        let url = folder.write("seeds.csv", format!("{header}\n1,3\n2,5\n")).edges;
        let columns = columns.iter().map(|&it| it.to_owned()).collect();
        let seeds = Some(IdTable { url, columns, may_have_weights: true });
        let rows = table_rows(&InputSpec { seeds, ..folder.write("edges", "1 2\n") }, VertexTable::Seeds)?;
        Ok(Vec::from_iter(rows.into_iter().map(|(_, weight)| f64::from(weight))))
    };
    for header in ["id,weight", "user,weight", "id,value", "id,cost", "column0,column1"] {
        assert_eq!(weights(header, &[]), Ok(vec![3.0, 5.0]), "{header}");
    }
    for header in ["id,topic", "topic,id", "id,index", "id,topic,year"] {
        assert_bad_input(weights(header, &[]), &["--seed-columns id,WEIGHT", "--seed-columns id if"]);
    }
    assert_eq!(weights("id,topic", &["id", "topic"]), Ok(vec![3.0, 5.0]));
    for (header, columns) in
        [("id,topic", &["id"][..]), ("id,__null_dask_index__", &[]), ("id,Unnamed: 1", &[])]
    {
        assert_eq!(weights(header, columns), Ok(vec![1.0, 1.0]), "{header}");
    }
}

#[test]
fn a_source_that_is_only_in_the_name_of_one_folder_is_refused() {
    for (key, text, ids) in [
        ("follower=15", "16,3\n", Ids::Number),
        ("senderId=15", "16,3,9\n", Ids::Number),
        ("parent=a.org", "b.org,3\n", Ids::String),
    ] {
        let folder = Folder::new();
        folder.write(&format!("{key}/data.csv"), text);
        for url in ["", key] {
            assert_bad_input(
                Listing::list(&InputSpec { ids, ..folder.input(url) }),
                &["only in its folders' names"],
            );
        }
        assert!(Listing::list(&with_columns(InputSpec { ids, ..folder.input("") }, &["1", "2"])).is_ok());
    }
    let folder = Folder::new();
    folder.write("experiment=15/data.csv", "16,3\n");
    assert_eq!(edges(&folder.input("")), [(16, 3, 1.0)]);
}

#[test]
fn two_names_for_the_weight_are_refused_after_a_file_without_names() {
    for first in ["5,6,7\n", "5,6\n"] {
        let folder = Folder::new();
        folder.write("a", first);
        folder.write("b", "src,dst,length\n1,2,5\n");
        assert_eq!(edges(&folder.input("")).len(), 2);
        folder.write("c", "src,dst,cost\n3,4,6\n");
        assert_bad_input(read(&folder.input(""), Weights::Any, 1), &["\"length\"", "\"cost\""]);
        assert!(read(&folder.input(""), Weights::Ignored, 1).is_ok());
    }
    let folder = Folder::new();
    for (name, text) in [("t/a", "5,0.5\n"), ("t/b", "id,age\n1,5\n"), ("t/c", "id,height\n2,6\n")] {
        folder.write(name, text);
    }
    let input = InputSpec { initial: Some(folder.input("t").edges), ..folder.write("edges", "1 2\n") };
    assert_bad_input(table_rows(&input, VertexTable::Initial), &["\"age\"", "\"height\""]);
}

#[test]
fn two_units_are_refused_after_a_file_whose_weights_are_all_null() {
    let folder = Folder::new();
    folder.python(
        "for name, weight in ('a', [None]), ('b', pa.array([1], pa.duration('s'))), ('c', pa.array([1], pa.duration('ms'))):
    pq.write_table(pa.table({'src': [1], 'dst': [2], 'weight': weight}), f'{name}.parquet')",
    );
    assert_bad_input(read(&folder.input(""), Weights::Any, 1), &["in seconds here, but in milliseconds"]);
}

#[test]
fn a_title_above_the_vertices_is_not_blamed_on_an_index() {
    let folder = Folder::new();
    let vertices = Some(folder.write("people.csv", "Staff,\nid,name\n5,Ann\n").edges);
    assert_bad_input(
        Listing::list(&InputSpec { vertices, ..folder.write("edges", "1 2\n") }),
        &["stands above"],
    );
}
