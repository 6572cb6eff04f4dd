//! The interpreters of this process, of which a thread borrows one for each request.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::sync::{Arc, OnceLock};

use lockstep_engine::Caller;
use lockstep_program::{Parameters, Signedness, Usage, VertexId, fail};
use parking_lot::{Condvar, Mutex};
use rustix::process::{Signal, getpid, kill_process};

use super::description::{Description, Parameter};
use super::marshal::{self, Token};
use super::process::{Fault, Process, python};
use crate::manifest::Declared;

/// Aggregators and values have no `self` through which to reach their program. An executor runs one job, so they find it here.
static RUNNING: OnceLock<Interpreters> = OnceLock::new();

pub struct Interpreters {
    pub(super) description: Description,
    idle: Mutex<Vec<Interpreter>>,
    returned: Condvar,
    /// The program is built several times, with other options. This is the one that was built or has run last.
    latest: Mutex<Arc<Setup>>,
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
    pub signedness: Signedness,
    pub has_string_ids: bool,
    pub has_initial_values: bool,
    pub required_vertices: Vec<VertexId>,
    /// A value starts as this.
    pub zero: Vec<u8>,
    /// This is a list with the identity of each aggregator.
    pub identities: Vec<u8>,
    pub held_strings: Vec<String>,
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
        // Importing packages may take longer than a vertex may.
        Caller::waiting(|| {
            idle.iter_mut().for_each(|it| it.process.send("load", 1, &[&pickle]));
            idle.iter_mut().try_for_each(|it| it.process.receive(&|_| ()).map(|answer| reply = answer))
        })
        .map_err(|fault| match fault {
            Fault::Ended(status, why) if why.is_empty() => unfit(format!("it has ended ({status})")),
            Fault::Raised(why) | Fault::Ended(_, why) => unfit(why),
        })?;
        let Some(Token::Text(json)) = Token::take(&mut &reply[..]) else {
            return Err(unfit("it does not answer as Lockstep's package would".into()));
        };
        let description = serde_json::from_slice(json).map_err(|error| unfit(error.to_string()))?;
        let (returned, latest) = Default::default();
        Ok(RUNNING.get_or_init(|| Interpreters { description, idle: idle.into(), returned, latest }))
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

    pub(super) fn set_up(&self, options: &mut Parameters) -> Result<Arc<Setup>, String> {
        let (mut given, mut ids) = (Vec::new(), Vec::new());
        Token::Parts(self.description.parameters.len()).put(&mut given);
        for parameter in &self.description.parameters {
            take_option(parameter, options, &mut given, &mut ids)?;
        }
        let (signedness, has_string_ids) = (options.signedness(), options.has_string_ids());
        let mut argument = Vec::new();
        let flags = [signedness == Signedness::Signed, has_string_ids, options.is_graph_loaded()];
        [Token::Parts(5)].into_iter().chain(flags.map(Token::Bool)).for_each(|it| it.put(&mut argument));
        argument.extend(given);
        Token::Parts(options.string_numbers().count()).put(&mut argument);
        for (id, number) in options.string_numbers() {
            let pair = [Token::Parts(2), Token::Text(id.as_bytes()), Token::Int(number.into())];
            pair.iter().for_each(|it| it.put(&mut argument));
        }
        let argument = Arc::from(argument);
        let reply = self.with_one(|it| it.configure(&argument))?;
        let mut parts = marshal::parts(&reply).map(<[u8]>::to_vec);
        let setup = Arc::new(Setup {
            options: argument,
            signedness,
            has_string_ids,
            has_initial_values: self.description.declared.initial && options.has_initial_values(),
            required_vertices: ids,
            zero: parts.next().unwrap_or_default(),
            identities: parts.next().unwrap_or_default(),
            held_strings: marshal::parts(&parts.next().unwrap_or_default()).filter_map(as_string).collect(),
        });
        self.turn_to(&setup);
        Ok(setup)
    }

    /// Makes this the setup of all requests from now on.
    pub(super) fn turn_to(&self, setup: &Arc<Setup>) {
        self.latest.lock().clone_from(setup);
    }

    /// Returns Python's answer to the `verb`, whose `count` arguments lie in these bytes. An exception fails the job.
    /// `follow` is told now and then to which call of a batch Python has come.
    pub(super) fn ask(
        &self,
        verb: &str,
        count: usize,
        arguments: &[&[u8]],
        follow: &dyn Fn(usize),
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
            interpreter.ask("inspect", 0, &[], &|_| ()).unwrap_or_else(|why| fail(why));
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
        self.ask("configure", 1, &[options], &|_| ()).inspect(|_| self.options = options.clone())
    }

    fn ask(
        &mut self,
        verb: &str,
        count: usize,
        arguments: &[&[u8]],
        follow: &dyn Fn(usize),
    ) -> Result<Vec<u8>, String> {
        self.process.send(verb, count, arguments);
        self.process.receive(follow).map_err(|fault| match fault {
            Fault::Raised(why) => why,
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

fn as_string(mut datum: &[u8]) -> Option<String> {
    let Token::Text(text) = Token::take(&mut datum)? else { return None };
    String::from_utf8(text.into()).ok()
}

/// Writes None for a `parameter` that is not given, or else a list of its ids, or else its text.
fn take_option(
    parameter: &Parameter,
    options: &mut Parameters,
    out: &mut Vec<u8>,
    ids: &mut Vec<VertexId>,
) -> Result<(), String> {
    let name = &parameter.name.replace('_', "-");
    let text: Option<String> = match parameter.is_required {
        true => Some(options.required(name)?),
        false => options.optional(name)?.or(parameter.default.clone()),
    };
    match text {
        None => Token::None.put(out),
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
