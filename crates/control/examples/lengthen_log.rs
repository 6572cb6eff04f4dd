//! `lengthen_log FOLDER JOBS OBJECTS` makes a store of one finished job look as if so many had run a year ago.
//! Each copy of the job has its entries in this many objects. bench/long-log uses it.

use std::error::Error;
use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, SystemTime};

use lockstep_control::ledger::Entry;
use lockstep_control::{log, sealed};
use lockstep_protocol::{JobId, LogEnd};

fn main() -> Result<(), Box<dyn Error>> {
    let [folder, jobs, objects] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("usage: lengthen_log FOLDER JOBS OBJECTS".into());
    };
    let (jobs, objects): (usize, usize) = (jobs.parse()?, objects.parse()?);
    let long_ago = SystemTime::now() - Duration::from_secs(365 * 24 * 60 * 60);
    let path = |end: LogEnd| format!("{folder}/{}", log::path(end.length));
    let after =
        |end: LogEnd, object: &[u8]| LogEnd { length: end.length + 1, checksum: sealed::checksum_of(object) };
    let (mut end, mut model) = (LogEnd::default(), Vec::new());
    while let Ok(object) = fs::read(path(end)) {
        File::open(path(end))?.set_modified(long_ago)?;
        model.extend(log::decode(end.length, &object).ok_or("the log is damaged")?);
        end = after(end, &object);
    }
    model.retain(|entry| entry.job().is_some());
    for number in 1..jobs {
        for entry in &mut model {
            if let Entry::Submitted { id, .. } | Entry::Job { id, .. } = entry {
                *id = JobId(format!("job-{number}"));
            }
        }
        for entries in model.chunks(model.len().div_ceil(objects)) {
            let (object, mut file) = (log::encode_after(end, entries.to_vec()), File::create_new(path(end))?);
            file.write_all(&object)?;
            file.set_modified(long_ago)?;
            end = after(end, &object);
        }
    }
    Ok(())
}
