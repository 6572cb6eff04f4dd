//! A worker's state directory.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use lockstep_checkpoint::keeper::Event;
use lockstep_protocol::FileName;

use super::process::Process;
use crate::graph::File;

#[derive(Clone)]
pub struct Kept {
    pub content: Rc<File>,
    pub is_damaged: bool,
    /// The disk was full, so the file is in the worker's memory.
    pub is_volatile: bool,
}

pub type Files = BTreeMap<FileName, Kept>;

/// The state directory as one worker process has it.
pub struct Disk<W> {
    pub worker: Rc<Process<W>>,
    pub files: RefCell<Files>,
    pub events: RefCell<VecDeque<Event>>,
    /// How many faults now fill it.
    pub faults: Rc<Cell<u32>>,
    pub ailment: Cell<Option<Ailment>>,
}

/// What is wrong with a disk, as far as checkpoints are concerned.
#[derive(Clone, Copy, PartialEq)]
pub enum Ailment {
    /// New files go to memory.
    Full,
    /// New files fit in memory neither.
    Refusing,
    /// It fails or hangs on every file that it has, and new files go to memory.
    Unreadable,
}
