//! The stripes whose mirrors are all of this member's own vertices, which it does only once it has come to the barrier.
//!
//! No peer waits for them, and they are a third of a superstep on a crawl. So a member that is late lets the others begin the next
//! superstep that much sooner, and one that is early does them while it would have waited anyway.
//!
//! Invariant: all are done before the superstep's arrivals go to the inboxes. Batches are folded by turn, so the moment has no effect on the bits.

use lockstep_program::{Datum, Program};
use parking_lot::Mutex;

use crate::dense::stripe::{Sending, Stripe};
use crate::dense::totals::All;
use crate::dense::wave::{SpareTotals, Wave};
use crate::{Error, Result};

pub(super) struct OwnStripes<'a, M> {
    wave: &'a Wave,
    spare: SpareTotals<M>,
    /// An error ends the work, and waits here for the barrier's end.
    left: Mutex<Result<Vec<&'a Stripe>, Error>>,
}

impl<'a, M: Datum> OwnStripes<'a, M> {
    /// The `stripes` are of the `wave` whose bins were filled last.
    pub fn new(wave: &'a Wave, stripes: Vec<&'a Stripe>) -> Self {
        OwnStripes { wave, spare: Mutex::default(), left: Mutex::new(Ok(stripes)) }
    }

    /// Does one stripe on each thread. Returns `false` if none was left.
    pub fn do_some<P: Program<Message = M>>(&self, sending: &Sending<P>, bins: &[M]) -> bool {
        let mut left = self.left.lock();
        let Some(stripes) = left.as_mut().ok().filter(|stripes| !stripes.is_empty()) else { return false };
        let some = Vec::from_iter(stripes.drain(..stripes.len().min(rayon::current_num_threads())));
        if let Err(error) = self.run(&some, sending, bins) {
            *left = Err(error);
        }
        true
    }

    pub fn finish<P: Program<Message = M>>(&self, sending: &Sending<P>, bins: &[M]) -> Result<()> {
        let stripes = std::mem::replace(&mut *self.left.lock(), Ok(Vec::new()))?;
        self.run(&stripes, sending, bins)
    }

    fn run<P: Program<Message = M>>(
        &self,
        stripes: &[&Stripe],
        sending: &Sending<P>,
        bins: &[M],
    ) -> Result<()> {
        let send = |stripe: &Stripe, totals: &mut [M]| stripe.send_all(sending, totals);
        self.wave.run_binned::<P, All>(sending, stripes, bins, (&self.spare, &send))
    }
}
