//! The rule for the end of a program that [lumps its sinks](crate::Program::lumps_sinks_until).

/// Fails a job that ends after this `superstep`, if it lumps its sinks `until` so late that they may lack their values.
pub fn check_end(until: u64, superstep: u64) -> Result<(), String> {
    if superstep > 0 && until.saturating_sub(superstep) > 1 {
        return Err(format!(
            "the program lumps its sinks until superstep {until}, but it ended after superstep {superstep}"
        ));
    }
    Ok(())
}
