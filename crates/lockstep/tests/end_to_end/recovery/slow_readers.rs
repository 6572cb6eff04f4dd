//! Reading waits neither for a slow worker nor for the links.

use std::time::Duration;

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::{graphs, side_by_side};

const FILES: usize = 180;

#[test]
fn others_take_over_a_slow_readers_splits_and_a_loss_after_that_loses_no_edge() {
    side_by_side([None, Some("w0"), Some("w1")], |victim| {
        let mut rig = NetworkRig::with_timeout(Bucket, 3, FAILURE_TIMEOUT);
        rig.put_edges_in(FILES, &graphs::crawl(10_000).tsv());
        rig.store_proxy("w1").delay(Duration::from_millis(400));
        let mut job = rig.submit("job", ("checksum --iterations 3", ""), [2, 3], "--checkpoint-every 0");
        job.creep_until(|_| 256, |status| status.phases.survey > 0.0);
        let requests = rig.store_proxy("w1").requests();
        let has_read = |nth: &usize| requests.iter().any(|it| it.contains(&format!("/edges/{nth:03}.tsv")));
        assert!((1..FILES / 3).contains(&(0..FILES).filter(has_read).count()), "{requests:?}");
        assert!(rig.logs()["w1"].contains("leaves splits to the others"));
        rig.store_proxy("w1").heal();
        victim.into_iter().for_each(|victim| rig.kill(victim, Target::Both));
        assert_eq!(job.finish().workers.len(), 3 - usize::from(victim.is_some()));
    });
}

#[test]
fn a_wide_job_reads_before_its_links_carry_anything_and_a_loss_then_loses_no_edge() {
    let mut rig = NetworkRig::with_timeout(Folder, 32, 5 * FAILURE_TIMEOUT);
    let tsv = graphs::crawl(10_000).tsv();
    rig.put_edges_in(FILES, &tsv);
    let mut job = rig.submit("job", ("checksum --iterations 3", ""), [31, 32], "--checkpoint-every 0");
    job.until(|status| status.input_bytes_read >= tsv.len() as u64);
    rig.kill("w7", Target::Both);
    assert_eq!(job.finish().workers.len(), 31);
}
