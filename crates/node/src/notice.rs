//! SIGTERM, which says that the machine is about to be taken away.
//!
//! The first is passed on, or ends the process with success if it is not serving yet. A second ends it at once.

use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use signal_hook::low_level::exit;

use crate::Error;
use crate::event_loop::spawn;

/// `timeout` and others signal both a process and its group, and mean one signal by it.
const ECHO: Duration = Duration::from_millis(20);

type Recipient = Box<dyn Fn() + Send + Sync>;

pub(crate) struct Notice(Arc<OnceLock<Recipient>>);

impl Notice {
    pub fn listen() -> Result<Notice, Error> {
        let recipient = Arc::new(OnceLock::<Recipient>::new());
        let notice = Notice(recipient.clone());
        let listen = move |mut signals: Signals| {
            signals.forever().next();
            recipient.get().unwrap_or_else(|| exit(0))();
            thread::sleep(ECHO);
            signals.pending().for_each(drop);
            signals.forever().next();
            exit(128 + SIGTERM)
        };
        Signals::new([SIGTERM])
            .and_then(|signals| spawn("notice", move || listen(signals)))
            .map_err(|error| Error::Unavailable(format!("cannot listen for SIGTERM: {error}")))?;
        Ok(notice)
    }

    pub fn pass_to(self, recipient: impl Fn() + Send + Sync + 'static) {
        self.0.get_or_init(|| Box::new(recipient));
    }
}
