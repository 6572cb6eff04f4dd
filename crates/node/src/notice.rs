//! SIGTERM, which says that the machine is about to be taken away.
//!
//! The first is passed on, or ends the process with success if it is not serving yet. A second ends it at once.

use std::sync::OnceLock;
use std::time::Duration;
use std::{env, mem, thread};

use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use signal_hook::low_level::exit;

use crate::Error;
use crate::event_loop::spawn;

/// `timeout` and others signal both a process and its group, and mean one signal by it.
const ECHO: Duration = Duration::from_millis(20);

type Recipient = Box<dyn Fn() + Send + Sync>;

static RECIPIENT: OnceLock<Recipient> = OnceLock::new();

/// This is the first thing for a binary to call, since SIGTERM kills it until then. It acts only if the command is
/// `coordinator` or `worker`.
pub fn expect_notice() {
    // A signal stays pending until the handler is complete, which takes several steps.
    let was_blocked = set_blocked(true);
    if env::args_os().nth(1).is_some_and(|command| command == "coordinator" || command == "worker") {
        // An error shows when the process begins to serve.
        Notice::listen().ok();
    } else {
        set_blocked(was_blocked);
    }
}

pub(crate) struct Notice;

impl Notice {
    pub fn listen() -> Result<Notice, Error> {
        static LISTENER: OnceLock<Result<(), String>> = OnceLock::new();
        let listen = |mut signals: Signals| {
            signals.forever().next();
            RECIPIENT.get().unwrap_or_else(|| exit(0))();
            thread::sleep(ECHO);
            signals.pending().for_each(drop);
            signals.forever().next();
            exit(128 + SIGTERM)
        };
        let start = || {
            let signals = Signals::new([SIGTERM])?;
            // Whoever started the process may have blocked the signal too, by mistake or so that none comes early.
            set_blocked(false);
            spawn("notice", move || listen(signals))
        };
        let started =
            LISTENER.get_or_init(|| start().map_err(|error| format!("cannot listen for SIGTERM: {error}")));
        started.clone().map(|()| Notice).map_err(Error::Unavailable)
    }

    pub fn pass_to(self, recipient: impl Fn() + Send + Sync + 'static) {
        RECIPIENT.get_or_init(|| Box::new(recipient));
    }
}

/// Blocks or unblocks SIGTERM on this thread, and tells whether it was blocked before.
fn set_blocked(is_blocked: bool) -> bool {
    // SAFETY: the sets are initialised before they are read, and the calls change nothing but this thread's mask.
    unsafe {
        let (mut set, mut before) = (mem::zeroed(), mem::zeroed());
        libc::sigemptyset(&mut set);
        libc::sigaddset(&mut set, SIGTERM);
        libc::pthread_sigmask(
            if is_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK },
            &set,
            &mut before,
        );
        libc::sigismember(&before, SIGTERM) == 1
    }
}
