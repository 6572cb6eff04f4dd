//! Checking an input of many files in a real S3 server. This is the only test in its process, because it sets the environment.

mod served;
#[expect(dead_code, reason = "shared with the tests on folders")]
#[path = "formats/support.rs"]
mod support;

use lockstep_formats::Listing;
use lockstep_protocol::InputSpec;
use lockstep_store::Store;
use rayon::prelude::*;
use support::assert_bad_input;

const FILES: usize = 2100;

#[test]
fn all_pages_of_a_listing_are_checked_at_once_and_any_changed_file_is_noticed() {
    let (server, proxy) = served::start();
    let bucket = server.new_bucket_url();
    let (store, name) =
        (Store::open(&bucket).unwrap(), |nth: usize| format!("g/day-{}/{nth:04}.tsv", nth / 700));
    let put = |path: &str, row: &'static str| store.put(path, row.into()).unwrap();
    (0..FILES).into_par_iter().for_each(|nth| put(&name(nth), "1 2\n"));
    put("g/day-1/_hidden", "not an edge");
    put("g/day-0/0500.tsv.crc/_hidden", "not an edge");
    let list = || Listing::list(&InputSpec { edges: format!("{bucket}/g"), ..InputSpec::default() }).unwrap();

    let listing = list();
    let before = proxy.requests().len();
    assert_eq!(listing.check_unchanged(), Ok(()));
    let requests = &proxy.requests()[before..];
    assert!(requests.len() <= 5 && requests.iter().all(|it| it.contains("start-after")), "{requests:?}");

    for nth in [0, 999, 1000, 1400, FILES - 1] {
        let listing = list();
        put(&name(nth), "1 30\n");
        assert_bad_input(listing.check_unchanged(), &[&name(nth), "has changed"]);
    }
    // A file that is gone is no change, and hides none.
    let listing = list();
    store.delete(&name(1001)).unwrap();
    assert_eq!(listing.check_unchanged(), Ok(()));
    put(&name(1002), "1 30\n");
    assert_bad_input(listing.check_unchanged(), &[&name(1002), "has changed"]);
}
