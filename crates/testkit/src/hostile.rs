//! Small Parquet files that are made to harm their reader.

/// A file without rows. It has the columns `src` and `dst`, and beside them `leaves` columns that lie within `depth`
/// groups, each of which is called `name`.
pub fn nested_parquet(depth: usize, name: &str, leaves: usize) -> Vec<u8> {
    let named = |name: &str| [&[0x18][..], &varint(name.len()), name.as_bytes()].concat();
    let column = |name| [&[0x15, 0x04, 0x25, 0x00][..], &named(name), &[0]].concat();
    let group = |name, children: usize| {
        [&[0x35, 0x00][..], &named(name), &[0x15], &varint(2 * children), &[0]].concat()
    };
    let mut elements = vec![group("schema", 3), column("src"), column("dst")];
    elements.extend((1..=depth).map(|level| group(name, if level == depth { leaves } else { 1 })));
    elements.extend((0..leaves).map(|_| column("x")));
    let (version_and_schema, no_rows) = ([0x15, 0x02, 0x19, 0xfc], [0x16, 0x00, 0x19, 0x0c, 0]);
    let footer = [&version_and_schema[..], &varint(elements.len()), &elements.concat(), &no_rows].concat();
    [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()
}

fn varint(mut number: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number > 127 {
        bytes.push(number as u8 | 128);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
