//! Gives the workers' uploads of segments their permits.
//!
//! A worker does not ask for a permit, but gets it together with an order. So it is taken to hold the permit from that order
//! until its report shows that the upload is over, or until an order that has been withdrawn can no longer arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Incarnation, KeptFiles, SegmentName, Upload};

use crate::Tick;
use crate::job::Job;
use crate::membership::Membership;
use crate::permits::{PermitRequest, Permits, Requester, Transfer};

/// An amended order that crosses the report of a failure starts the upload again, until its withdrawal arrives.
const RESTART_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Uploads {
    /// What each worker is to upload once it has a permit.
    wanted: BTreeMap<Incarnation, Upload>,
    /// The segment that each worker was last ordered to upload, and when.
    ordered: BTreeMap<Incarnation, (SegmentName, Tick)>,
}

impl Uploads {
    /// Takes in what the `jobs` want and what the workers report. Returns the requests for permits that follow from that.
    pub fn permit_requests(
        &mut self,
        now: Tick,
        jobs: &[Job],
        membership: &Membership,
        permits: &mut Permits,
        failure_timeout: Duration,
    ) -> Vec<PermitRequest> {
        self.wanted.clear();
        let are_overdrawn = permits.are_overdrawn();
        let (mut permit_requests, mut ordered) = (Vec::new(), std::mem::take(&mut self.ordered));
        for (worker, files, heard_at) in membership.last_reports() {
            let may_arrive = |(_, at): &(SegmentName, Tick)| heard_at < *at + failure_timeout / 2;
            self.ordered.extend(ordered.remove(&worker).filter(may_arrive).map(|order| (worker, order)));
            // One job's upload does not replace another's.
            let current = files.upload.map(|(it, _)| it).or(self.ordered.get(&worker).map(|(it, _)| *it));
            let may_begin = |order: &&Upload| {
                !are_overdrawn
                    && uploaded_bytes(files, order.segment).is_none()
                    && current.is_none_or(|it| it.checkpoint.job == order.segment.checkpoint.job)
            };
            let wanted =
                jobs.iter().find_map(|job| job.file_orders(worker)?.upload.as_ref().filter(may_begin));
            if let Some(&(segment, at)) = self.ordered.get(&worker).filter(|_| files.upload.is_none()) {
                let has_failed = wanted.is_none()
                    && now >= at + RESTART_TIME
                    && files.failures.iter().any(|(it, _)| *it == segment);
                if let Some(bytes) = uploaded_bytes(files, segment).or(has_failed.then_some(0)) {
                    permits.hear(now, Requester::Worker(worker), None, bytes);
                    self.ordered.remove(&worker);
                }
            }
            self.wanted.extend(wanted.map(|order| (worker, order.clone())));
            if wanted.is_some() || files.upload.is_some() || self.ordered.contains_key(&worker) {
                permit_requests.push((Transfer::Segment(worker), files.upload.map(|(_, permit)| permit)));
            }
        }
        permit_requests
    }

    /// This is called after permits have been granted, and before the workers are told.
    pub fn note_orders(&mut self, now: Tick, permits: &Permits) {
        for transfer in permits.holders() {
            if let Transfer::Segment(worker) = transfer {
                self.ordered.extend(self.wanted.get(&worker).map(|order| (worker, (order.segment, now))));
            }
        }
    }

    pub fn order_for(&self, worker: Incarnation, permits: &Permits) -> Option<Upload> {
        let (order, permit) = self.wanted.get(&worker).zip(permits.held_for(Transfer::Segment(worker)))?;
        Some(Upload { permit, ..order.clone() })
    }
}

fn uploaded_bytes(files: &KeptFiles, segment: SegmentName) -> Option<u64> {
    let uploaded = &files.of(segment.checkpoint)?.uploaded;
    uploaded.iter().find(|(rank, _)| *rank == segment.rank).map(|(_, bytes)| *bytes)
}
