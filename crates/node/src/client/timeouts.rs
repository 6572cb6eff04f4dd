//! How long a client keeps trying each kind of request.

use std::time::Duration;

/// Long enough for a standby to take over, at the default failure timeout.
pub(super) const STATUS_PATIENCE: Duration = Duration::from_secs(15);

/// Long enough to outlast a store that is down for a minute.
pub(super) const CHANGE_PATIENCE: Duration = Duration::from_secs(90);
