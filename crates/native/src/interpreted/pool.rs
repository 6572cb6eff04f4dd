//! The interpreters of this process, of which a thread borrows one for each request.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use lockstep_engine::{AttemptContext, Caller};
use lockstep_program::{Parameters, Signedness, Usage, VertexId, fail};
use parking_lot::{Condvar, Mutex};
use rustix::process::{Signal, getpid, kill_process};

use super::description::{Description, Parameter};
use super::ids::{IdKind, Ids};
use super::marshal::{self, Token};
use super::process::{Fault, Follow, Order, Process, python};
use crate::manifest::Declared;

/// Importing packages may take longer than a vertex may, but not longer than this.
const LOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// Aggregators and values have no `self` through which to reach their program. An executor runs one job, so they find it here.
static RUNNING: OnceLock<Interpreters> = OnceLock::new();

pub struct Interpreters {
    pub(super) description: Description,
    idle: Mutex<Vec<Interpreter>>,
    returned: Condvar,
    /// The program is built several times, with other options. This is the one that was built or has run last.
    latest: Mutex<Arc<Setup>>,
    pub(super) context: Mutex<Option<Arc<AttemptContext>>>,
}

struct Interpreter {
    process: Process,
    /// These are the [options](Setup::options) that it has.
    options: Arc<[u8]>,
    /// Whether it has called the program since it was last asked whether that has changed a constant.
    is_suspect: bool,
}

/// What follows from a job's options.
#[derive(Default)]
pub struct Setup {
    /// This is the argument of Python's `configure`.
    options: Arc<[u8]>,
    pub id_kind: IdKind,
    pub has_initial_values: bool,
    pub required_vertices: Vec<VertexId>,
    /// A value starts as this.
    pub zero: Vec<u8>,
    /// This is a list with the identity of each aggregator.
    pub identities: Vec<u8>,
}

impl Interpreters {
    /// Starts so many, and has each load the pickled program, unless this process has done that before. The error says what this
    /// machine lacks.
    pub fn start(code: &[u8], count: usize) -> Result<&'static Interpreters, String> {
        if let Some(running) = RUNNING.get() {
            return Ok(running);
        }
        let unfit = |why| {
            let python = python().display().to_string();
            format!("{python} cannot interpret the program: {why}; or name another Python in LOCKSTEP_PYTHON")
        };
        let mut pickle = Vec::new();
        Token::Bytes(code).put(&mut pickle);
        let (mut idle, mut reply) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let process = Process::start().map_err(|error| unfit(format!("{error}; install Python")))?;
            idle.push(Interpreter { process, options: Arc::default(), is_suspect: false });
        }
        let start = Instant::now();
        let follow = &|_| if start.elapsed() < LOAD_TIMEOUT { Order::Wait } else { Order::Kill };
        Caller::waiting(|| {
            idle.iter_mut().try_for_each(|it| it.process.send("load", 1, &[&pickle], follow))?;
            idle.iter_mut().try_for_each(|it| it.process.receive(follow).map(|answer| reply = answer))
        })
        .map_err(|fault| match fault {
            Fault::Ended(status, why) if why.is_empty() => unfit(format!("it has ended ({status})")),
            Fault::Raised(why) | Fault::Ended(_, why) => unfit(why),
            Fault::Killed => unfit(format!("it has not loaded it within {LOAD_TIMEOUT:?}")),
        })?;
        let Some(Token::Text(json)) = Token::take(&mut &reply[..]) else {
            return Err(unfit("it does not answer as Lockstep's package would".into()));
        };
        let description = serde_json::from_slice(json).map_err(|error| unfit(error.to_string()))?;
        let (returned, latest, context) = Default::default();
        Ok(RUNNING.get_or_init(|| Interpreters { description, idle: idle.into(), returned, latest, context }))
    }

    pub(crate) fn declared(&self) -> &Declared {
        &self.description.declared
    }

    pub(crate) fn has_parameter(&self, name: &str) -> bool {
        self.description.parameters.iter().any(|parameter| parameter.name == name)
    }

    pub(crate) fn literal_parameters(&self) -> Vec<&str> {
        self.description.parameters.iter().filter(|it| it.is_literal).map(|it| &*it.name).collect()
    }

    /// Refuses an option that is missing, unknown or bad.
    pub(crate) fn check(&self, options: BTreeMap<String, String>) -> Result<Usage, String> {
        Parameters::check(options, |options| self.set_up(options))
    }

    pub(super) fn running() -> &'static Interpreters {
        RUNNING.get().expect("only `start` leads here")
    }

    pub(super) fn latest(&self) -> Arc<Setup> {
        self.latest.lock().clone()
    }

    pub(super) fn ids(&self, setup: &Setup) -> Ids {
        Ids { kind: setup.id_kind, context: self.context.lock().clone().expect("an attempt is under way") }
    }

    pub(super) fn set_up(&self, options: &mut Parameters) -> Result<Arc<Setup>, String> {
        let (mut given, mut ids) = (Vec::new(), Vec::new());
        Token::Parts(self.description.parameters.len()).put(&mut given);
        for parameter in &self.description.parameters {
            take_option(parameter, options, &mut given, &mut ids)?;
        }
        let id_kind = IdKind::of(options);
        let name_of_ids = match id_kind {
            IdKind::Integer(_) if !options.is_graph_loaded() => "number",
            IdKind::Integer(Signedness::Signed) => "signed",
            IdKind::Integer(Signedness::Unsigned) => "unsigned",
            IdKind::Text => "string",
            IdKind::Binary => "binary",
        };
        let mut argument = Vec::new();
        [Token::Parts(2), Token::Text(name_of_ids.as_bytes())].iter().for_each(|it| it.put(&mut argument));
        argument.extend(given);
        let argument = Arc::from(argument);
        let reply = self.with_one(|it| it.configure(&argument))?;
        let mut parts = marshal::parts(&reply).map(<[u8]>::to_vec);
        let setup = Arc::new(Setup {
            options: argument,
            id_kind,
            has_initial_values: self.description.declared.initial && options.has_initial_values(),
            required_vertices: ids,
            zero: parts.next().unwrap_or_default(),
            identities: parts.next().unwrap_or_default(),
        });
        self.turn_to(&setup);
        Ok(setup)
    }

    /// Makes this the setup of all requests from now on.
    pub(super) fn turn_to(&self, setup: &Arc<Setup>) {
        self.latest.lock().clone_from(setup);
    }

    /// Returns Python's answer to the `verb`, whose `count` arguments lie in these bytes. An exception fails the job.
    pub(super) fn ask(&self, verb: &str, count: usize, arguments: &[&[u8]]) -> Vec<u8> {
        self.ask_following(verb, count, arguments, &|_| Order::Wait)
    }

    pub(super) fn ask_following(
        &self,
        verb: &str,
        count: usize,
        arguments: &[&[u8]],
        follow: Follow,
    ) -> Vec<u8> {
        let setup = self.latest();
        let reply = self.with_one(|interpreter| {
            if !Arc::ptr_eq(&interpreter.options, &setup.options) {
                interpreter.configure(&setup.options)?;
            }
            interpreter.is_suspect = true;
            interpreter.ask(verb, count, arguments, follow)
        });
        reply.unwrap_or_else(|why| fail(why))
    }

    /// Fails the job if the program has changed a constant. Python looks for that by itself, but only as often as is cheap.
    pub(super) fn inspect_constants(&self) {
        for interpreter in self.idle.lock().iter_mut().filter(|it| it.is_suspect) {
            interpreter.ask("inspect", 0, &[], &|_| Order::Wait).unwrap_or_else(|why| fail(why));
            interpreter.is_suspect = false;
        }
    }

    fn with_one<T>(&self, work: impl FnOnce(&mut Interpreter) -> T) -> T {
        let mut idle = self.idle.lock();
        Caller::waiting(|| self.returned.wait_while(&mut idle, |idle| idle.is_empty()));
        let mut interpreter = idle.pop().expect("one is idle");
        drop(idle);
        let outcome = work(&mut interpreter);
        self.idle.lock().push(interpreter);
        self.returned.notify_one();
        outcome
    }
}

impl Interpreter {
    fn configure(&mut self, options: &Arc<[u8]>) -> Result<Vec<u8>, String> {
        self.options = Arc::default();
        self.ask("configure", 1, &[options], &|_| Order::Wait).inspect(|_| self.options = options.clone())
    }

    fn ask(
        &mut self,
        verb: &str,
        count: usize,
        arguments: &[&[u8]],
        follow: Follow,
    ) -> Result<Vec<u8>, String> {
        let sent = self.process.send(verb, count, arguments, follow);
        sent.and_then(|()| self.process.receive(follow)).map_err(|fault| match fault {
            Fault::Raised(why) => why,
            Fault::Killed => unreachable!("only a load has that order"),
            Fault::Ended(status, _) => {
                // The executor ends as its interpreter has, so a crash or a kill has the remedy that it has for any program.
                if let Some(signal) = status.signal() {
                    // SAFETY: this only sends a signal to the calling thread.
                    unsafe { libc::raise(signal) };
                    kill_process(getpid(), Signal::KILL).ok();
                }
                format!("it has ended its Python ({status})")
            }
        })
    }
}

/// Writes None for a `parameter` that is not given, or else a list of its ids, or else its text.
fn take_option(
    parameter: &Parameter,
    options: &mut Parameters,
    out: &mut Vec<u8>,
    ids: &mut Vec<VertexId>,
) -> Result<(), String> {
    let name = &parameter.name.replace('_', "-");
    let text = match options.optional_text(name).or(parameter.default.clone()) {
        None if parameter.is_required => return Err(format!("this program needs --{name}")),
        text => text,
    };
    match text {
        None => Token::None.put(out),
        Some(text) if parameter.holds_string_ids && options.has_string_ids() => {
            Token::Parts(text.split('\0').count()).put(out);
            for id in text.split('\0') {
                ids.push(options.string_id(name, id)?);
                IdKind::of(options)
                    .put_string(id.as_bytes(), out)
                    .map_err(|why| format!("--{name} {id}: {why}; a binary id is given in hexadecimal"))?;
            }
        }
        Some(text) if parameter.holds_ids => {
            let given: Vec<VertexId> = options.vertex_ids(name, &text)?;
            Token::Parts(given.len()).put(out);
            given.iter().for_each(|&id| Token::Int(options.signedness().number(id)).put(out));
            ids.extend(given);
        }
        Some(text) => Token::Text(text.replace('\0', ",").as_bytes()).put(out),
    }
    Ok(())
}
