//! Each condition on `louvain`'s output refuses one that meets all the others.

use super::*;

#[test]
fn communities_must_be_well_named_connected_unmergeable_and_good() {
    let cliques =
        (0..10).flat_map(|a| (a + 1..10).filter(move |b| a / 5 == b / 5).map(move |b| format!("{a} {b}\n")));
    let case = Case::new("louvain", &(String::from_iter(cliques) + "4 5\n10 11\n"));
    let verify = |labels: &[u64]| {
        let rows = Vec::from_iter(labels.iter().enumerate().map(|(id, label)| format!("{id} {label}")));
        case.verify_rows(&rows.join("; ")).map_err(|error| error.to_string())
    };
    assert_eq!(verify(&[0, 0, 0, 0, 0, 5, 5, 5, 5, 5, 10, 10]).unwrap().vertices, 12);
    for (labels, why) in [
        (&[0, 0, 0, 0, 0, 5, 5, 5, 5, 5, 10][..], "vertex 11 is missing"),
        (&[0, 0, 0, 0, 0, 6, 6, 6, 6, 6, 10, 10], "not the smallest id"),
        (&[0, 0, 0, 0, 0, 4, 4, 4, 4, 4, 10, 10], "not the smallest id"),
        (&[0, 0, 0, 0, 0, 5, 5, 5, 5, 5, 5, 5], "vertex 10 has no path to vertex 5"),
        (&[0, 0, 0, 0, 0, 5, 5, 5, 5, 5, 10, 11], "would gain by merging"),
        (&[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 10, 10], "where a serial run reaches"),
    ] {
        assert!(verify(labels).is_err_and(|error| error.contains(why)), "{labels:?}: {:?}", verify(labels));
    }
}

#[test]
fn right_communities_are_accepted_in_any_unit_of_the_weights() {
    for weight in ["1e-170", "1", "1e150"] {
        let edges =
            ["0 1", "1 2", "2 0", "3 4", "4 5", "5 3", "0 3"].map(|ends| format!("{ends} {weight}\n"));
        Case::new("louvain weighted=true", &edges.concat())
            .verify_rows("0 0; 1 0; 2 0; 3 3; 4 3; 5 3")
            .unwrap();
    }
}

/// The faces of a hypercube are better communities than its edges reveal, and the order of the ids leads to them.
#[test]
fn the_serial_run_does_not_profit_from_the_order_of_the_ids() {
    const BITS: u64 = 11;
    let reached = |name: &dyn Fn(u64) -> u64| {
        let ends = (0..1 << BITS).flat_map(|word| (0..BITS).map(move |bit| (word, word | 1 << bit)));
        let edges = ends.filter(|(a, b)| a != b).map(|(a, b)| format!("{} {}\n", name(a), name(b)));
        let least = (0..1 << BITS).map(name).min().unwrap();
        let rows = Vec::from_iter((0..1 << BITS).map(|word| format!("{} {least}", name(word))));
        let refusal = Case::new("louvain", &String::from_iter(edges)).verify_rows(&rows.join("; "));
        refusal.unwrap_err().to_string().rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    let (in_order, scrambled) = (reached(&|word| word), reached(&crate::algorithms::split_mix));
    assert!((in_order / scrambled - 1.0).abs() < 0.05, "{in_order} in order, and {scrambled} scrambled");
}
