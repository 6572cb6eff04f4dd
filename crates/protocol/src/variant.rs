//! Switches for designs that are compared with the default one. All are off because they lose: see journal/cheap-protection.md.
//! Turn one on only to repeat that comparison.

use std::sync::LazyLock;

/// Returns whether `LOCKSTEP_VARIANT` names this design.
pub fn is(name: &str) -> bool {
    static NAMES: LazyLock<String> = LazyLock::new(|| std::env::var("LOCKSTEP_VARIANT").unwrap_or_default());
    NAMES.split('+').any(|it| it == name)
}
