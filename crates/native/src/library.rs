//! A loaded library. It has every function that its manifest calls for.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use libloading::os::unix::{self as loader, RTLD_LOCAL, RTLD_NOW};
use lockstep_program::{Parameters, Signedness, Usage};

use crate::manifest::Manifest;
use crate::parameters::Arguments;
use crate::{abi, arena};

/// Combiners, aggregators and values have no `self` through which to reach their program. An executor runs
/// one job, so they find it here.
pub(crate) static RUNNING: OnceLock<Library> = OnceLock::new();

/// This is the place of their manifest.
const STRING_IDS: u64 = 2;

pub struct Library {
    /// For unsigned ids, signed ones and perhaps strings. They differ only in the types and identities of ids.
    manifests: Vec<Manifest>,
    /// The library's own word, which is the number of the manifest that applies. It lasts as long as the handle.
    id_kind: &'static AtomicU64,
    /// Whether its functions take memory from the [arena](crate::arena).
    allocates: bool,
    pub(crate) compute: abi::Compute,
    pub(crate) combine: Option<abi::Fold>,
    pub(crate) fold_aggregates: Option<abi::Fold>,
    pub(crate) along_edge: Option<abi::AlongEdge>,
    pub(crate) priority: Option<abi::Priority>,
    pub(crate) is_superseded: Option<abi::IsSuperseded>,
    pub(crate) master: Option<abi::Master>,
    pub(crate) expand: Option<abi::Expand>,
    relative_error: Option<abi::RelativeError>,
    teleport: Option<abi::Teleport>,
    lumps_sinks_until: Option<abi::LumpsSinksUntil>,
    check: Option<abi::Check>,
    /// The functions above last as long as this.
    _handle: loader::Library,
}

impl Library {
    /// Runs the library's code in this process, and trusts it as one trusts any program that one starts.
    pub fn open(path: &Path) -> Result<Library, String> {
        let refuse = |why| format!("{} is no program that lockstep can load: {why}", path.display());
        // The loader would look for a bare name among the system's libraries.
        let absolute = std::path::absolute(path).map_err(|error| refuse(error.to_string()))?;
        // SAFETY: a library whose manifest has our version keeps to `abi.rs`, which gives each symbol's type.
        unsafe { Library::load(&absolute) }.map_err(refuse)
    }

    /// Refuses an option that is missing, unknown or bad.
    pub(crate) fn check(&self, options: BTreeMap<String, String>) -> Result<Usage, String> {
        Parameters::check(options, |options| self.arguments(options))
    }

    #[inline]
    pub(crate) fn running() -> &'static Library {
        RUNNING.get().expect("only `into_program` leads here")
    }

    #[inline]
    pub(crate) fn manifest(&self) -> &Manifest {
        &self.manifests[self.id_kind.load(Relaxed) as usize]
    }

    /// Makes a `call` of one of the library's functions.
    #[inline(always)]
    pub(crate) fn call<T>(&self, call: impl FnOnce() -> T) -> T {
        let _scope = self.allocates.then(arena::scope);
        call()
    }

    /// This also tells the library how to read ids, so no other thread may be in the library meanwhile.
    pub(crate) fn arguments(&self, options: &mut Parameters) -> Result<Arguments, String> {
        if options.has_string_ids() && self.manifests.len() <= STRING_IDS as usize {
            return Err("it was not compiled for string ids; run it from its source".into());
        }
        self.id_kind.store(if options.has_string_ids() { STRING_IDS } else { 0 }, Relaxed);
        let mut arguments = Arguments::take(&self.manifest().parameters, options)?;
        self.id_kind.fetch_max((options.signedness() == Signedness::Signed).into(), Relaxed);
        if let Some(refusal) = self.manifest().refusal.clone().filter(|_| options.is_graph_loaded()) {
            return Err(refusal);
        }
        arguments.has_initial_values = self.manifest().declared.initial && options.has_initial_values();
        if arguments.has_initial_values && options.has_string_ids() && self.manifest().value[0].is_vertex {
            return Err("its initial value is a VertexId, but --initial gives only numbers, and with string ids those \
                        would name other vertices; leave out --initial"
                .to_owned());
        }
        if let Some(check) = self.check {
            // SAFETY: these are the words of the parameters that the library declared.
            self.call(|| unsafe { check(arguments.words.as_ptr()) }).into_result()?;
        }
        if let Some(relative_error) = self.relative_error {
            // SAFETY: as above.
            self.call(|| unsafe { relative_error(arguments.words.as_ptr(), &mut arguments.relative_error) })
                .into_result()?;
            if !(0.0..1.0).contains(&arguments.relative_error) {
                let declared = arguments.relative_error;
                return Err(format!(
                    "its relative_error is {declared}, but must be at least 0 and less than 1"
                ));
            }
        }
        if let Some(teleport) = self.teleport {
            // SAFETY: as above.
            self.call(|| unsafe { teleport(arguments.words.as_ptr(), &mut arguments.teleport) })
                .into_result()?;
            if !(0.0..).contains(&arguments.teleport) {
                return Err(format!("its teleport is {}, but must be at least 0", arguments.teleport));
            }
        }
        if let Some(until) = self.lumps_sinks_until {
            // SAFETY: as above.
            self.call(|| unsafe { until(arguments.words.as_ptr(), &mut arguments.lumps_sinks_until) })
                .into_result()?;
        }
        Ok(arguments)
    }

    unsafe fn load(path: &Path) -> Result<Library, String> {
        // SAFETY: as in `open`.
        unsafe {
            let handle =
                loader::Library::open(Some(path), RTLD_NOW | RTLD_LOCAL).map_err(|it| it.to_string())?;
            let parse =
                |name| Manifest::parse(CStr::from_ptr(symbol::<*const c_char>(&handle, name)?).to_bytes());
            let manifest = parse("manifest")?;
            let aggregates = !manifest.aggregate_identity.is_empty();
            let allocate = symbol::<*mut abi::Allocate>(&handle, "allocate").ok();
            allocate.inspect(|word| word.write(arena::allocate));
            Ok(Library {
                allocates: allocate.is_some(),
                compute: symbol(&handle, "compute")?,
                combine: manifest.declared.combiner.map(|_| symbol(&handle, "combine")).transpose()?,
                fold_aggregates: aggregates.then(|| symbol(&handle, "fold_aggregates")).transpose()?,
                along_edge: symbol(&handle, "along_edge").ok(),
                priority: symbol(&handle, "priority").ok(),
                is_superseded: symbol(&handle, "is_superseded").ok(),
                expand: symbol(&handle, "expand").ok(),
                master: symbol(&handle, "master").ok(),
                relative_error: symbol(&handle, "relative_error").ok(),
                teleport: symbol(&handle, "teleport").ok(),
                lumps_sinks_until: symbol(&handle, "lumps_sinks_until").ok(),
                check: symbol(&handle, "check").ok(),
                manifests: [manifest, parse("signed_manifest")?]
                    .into_iter()
                    .chain(parse("string_manifest"))
                    .collect(),
                id_kind: &*symbol::<*const AtomicU64>(&handle, "signed_ids")?,
                _handle: handle,
            })
        }
    }
}

/// # Safety
///
/// `T` is a pointer to what the symbol is, and is used no longer than `handle`.
unsafe fn symbol<T: Copy>(handle: &loader::Library, name: &str) -> Result<T, String> {
    let name = format!("lockstep_{name}");
    // SAFETY: the caller's promise.
    unsafe { handle.get::<T>(name.as_bytes()) }.map(|symbol| *symbol).map_err(|_| format!("it has no {name}"))
}
