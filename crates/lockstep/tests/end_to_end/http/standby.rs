//! A standby, before and after it takes over.

use super::{Caller, start_endless};
use crate::support::{Cluster, Site, eventually};

#[test]
fn a_standby_is_healthy_points_to_the_leader_and_serves_the_same_token_once_it_leads() {
    let site = Site::new();
    let mut cluster = Cluster::start(&site, 1);
    start_endless(&cluster, "");
    cluster.add_coordinator("");
    let [leader, standby] =
        [0, 1].map(|index| Caller::of(&cluster.coordinators[index]).with_token_of(&cluster));
    let leader_url = format!("http://{}", leader.address);

    assert_eq!(leader.get("/healthz/leader").code, 200);
    assert_eq!(standby.get("/healthz/leader").code, 503);
    assert_eq!(standby.get("/healthz").json(200)["leading"], false);
    assert!(standby.get("/metrics").body.contains("\nlockstep_leader 0\n"));
    eventually(|| {
        let refusal = standby.get("/api/cluster").json(503);
        (refusal["leader"] == leader_url).then_some(()).ok_or(refusal.to_string())
    });
    assert_eq!(standby.request("POST /api/jobs/endless/cancel").json(503)["leader"], leader_url);
    let page = standby.get("/jobs/endless");
    assert!(page.code == 307 && page.head.contains(&format!("location: {leader_url}/jobs/endless\r\n")));

    cluster.coordinators.remove(0);
    eventually(|| (standby.get("/healthz/leader").code == 200).then_some(()).ok_or("a standby".to_owned()));
    assert!(standby.get("/metrics").body.contains("\nlockstep_leader 1\n"));
    assert_eq!(standby.request("POST /api/jobs/endless/cancel").json(200)["state"], "cancelled");
}
