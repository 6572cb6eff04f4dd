//! Keeps a process from founding a new store, or serving an old copy, where a mount is missing.
//!
//! A mount that is gone leaves a folder that is just like a new one, or has what it had before the mount, so the evidence must lie elsewhere. A coordinator
//! leaves a *note* in its user's home of the mount point under its store, and `/etc/fstab` may name it too.
//!
//! An input may well lie under a line of that table that is stale. So a coordinator also leaves a *sighting* of each
//! listed mount that it finds in place, and only such a mount holds up an input below it.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, fs};

use lockstep_control::io::{Answer, Outcome};
use lockstep_control::log;
use lockstep_protocol::{InputSpec, JobSpec};
use lockstep_store::{Error, Result, Store, calls, outputs, real_url, start_thread};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, Mode, OFlags, StatxAttributes, StatxFlags, statx};

/// Nothing tells a mount that is gone for good from one that is missing, so the oldest notes give way.
const MOST_NOTES: usize = 256;

/// A note names the last few machines that have written it.
const MOST_HOSTS: usize = 16;

/// A store that has a log waits no longer than this for a home that hangs.
const NOTE_PATIENCE: Duration = Duration::from_secs(5);

/// A look at a file system of these types needs no server.
const LOCAL_TYPES: [&str; 9] = ["ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay"];

/// Linux follows no more links than this in one path.
const MOST_LINKS: usize = 40;

/// A service or a batch job may have a mount of its own at each of these, while the machine has a plain folder.
const PRIVATE_POINTS: [&str; 2] = ["/tmp", "/var/tmp"];

/// What comes before the identity of a host's root in a note. Earlier releases take that item for a folder that matches none.
const ROOT_PREFIX: &str = "root=";

/// It is stored as two lines: the points, and then the URL and the hosts. Zero bytes part the items of each.
struct Note {
    /// The store's own mount comes first.
    points: Vec<PathBuf>,
    url: String,
    hosts: Vec<Host>,
}

/// A machine that has written a note. It is stored as its name, its folders and its root, with a slash before each of those.
struct Host {
    name: String,
    /// The identities that the store's folder and those above it on its mount had there, innermost first.
    folders: Vec<String>,
    /// The identity of its root folder, which tells it from a container of the same name.
    root: Option<String>,
}

impl Note {
    /// Whether a folder on the way from `point` to the store is the very one that was on the mount. A container may have
    /// a folder as a mount of its own that is a plain folder outside, or only a part of a mount.
    fn is_in_sight(&self, point: &Path, real: &Path) -> bool {
        let mut folders = real.ancestors().take_while(|it| it.starts_with(point)).map(identify).enumerate();
        folders.any(|(depth, found)| {
            found.is_some_and(|found| self.hosts.iter().any(|host| host.folders.get(depth) == Some(&found)))
        })
    }
}

#[derive(Clone)]
pub(crate) struct Mounts {
    /// The places at which something is mounted now.
    present: Vec<PathBuf>,
    /// Those of them whose file system may depend on a server.
    served: Vec<PathBuf>,
    /// The places at which the machine means to have something mounted.
    expected: Vec<PathBuf>,
    /// Whether those may be another machine's, as in a container that was made from its disk.
    is_table_foreign: bool,
    /// The places at which a mount may have been one process's own.
    private: Vec<PathBuf>,
    /// The folder of the notes.
    notes: Option<PathBuf>,
    host: String,
    root: Option<String>,
}

impl Mounts {
    pub fn of_this_machine() -> Mounts {
        let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
        // A service may have no `HOME`, and its user's home is then looked up.
        let at_home = || Some(env::home_dir()?.join(".local/state")).filter(|path| path.is_absolute());
        let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
        let state = state.or_else(at_home);
        Mounts::new(
            &read("/proc/self/mounts"),
            &read("/etc/fstab"),
            state.map(|it| it.join("lockstep/mounts")),
        )
    }

    fn new(mounted: &str, table: &str, notes: Option<PathBuf>) -> Mounts {
        // A process in a `chroot` sees no mount at its root.
        let is_table_foreign = root_type(mounted).is_none_or(|found| {
            root_type(table).is_some_and(|listed| !listed.split(',').any(|it| it == found || it == "auto"))
        });
        let is_local =
            |line: &str| line.split_ascii_whitespace().nth(2).is_some_and(|it| LOCAL_TYPES.contains(&it));
        Mounts {
            present: mount_points(mounted),
            served: mounted.lines().filter(|line| !is_local(line)).flat_map(mount_points).collect(),
            expected: mount_points(table),
            is_table_foreign,
            private: PRIVATE_POINTS.map(PathBuf::from).into(),
            notes,
            host: crate::host::name(),
            // The device's number may change with a reboot.
            root: identify("/".as_ref()).and_then(|it| Some(it.split_once(':')?.1.to_owned())),
        }
    }

    /// Gives an outage if the store lies where something should be mounted and is not.
    pub fn check(&self, store: &Store) -> Result<()> {
        if !store.is_local() || self.present.is_empty() {
            return Ok(());
        }
        let is_new = matches!(store.head(&log::path(0)), Err(Error::NotFound(_)));
        let (url, real) = (store.url(), PathBuf::from(real_url(store.url())?));
        let by_note = || {
            let (mounts, url, real) = (self.clone(), url.to_owned(), real.clone());
            let find = move || mounts.noted_and_missing(&url, &real, is_new);
            let (point, path) = if is_new { find() } else { in_time(find) }?;
            Some((point, format!("delete {}", path.display())))
        };
        let by_table = || Some((self.listed_and_missing(&real)?, "take it out of /etc/fstab".to_owned()));
        let aim = if is_new {
            "begin a new store"
        } else {
            "serve the store that is there, which may be an old copy,"
        };
        match by_table().or_else(by_note) {
            Some((point, remedy)) => Err(Error::Unavailable(format!(
                "{url} belongs on a file system at {}, and nothing is mounted there; mount it, or to {aim} \
                 without it, {remedy}",
                point.display()
            ))),
            None => Ok(()),
        }
    }

    /// Gives an outage if a job's output lies in a mount point that the table lists, and nothing is mounted there.
    pub fn check_output(&self, url: &str) -> Result<()> {
        self.check_output_on("the coordinator's machine", url)
    }

    fn check_output_on(&self, machine: &str, url: &str) -> Result<()> {
        let Some(point) = self.listed_and_missing(url.as_ref()) else { return Ok(()) };
        Err(Error::Unavailable(format!(
            "the output {url} belongs on a file system at {}, and nothing is mounted there on {machine}; \
             mount it, or to write without it, take it out of /etc/fstab",
            point.display()
        )))
    }

    /// Gives an outage if an input reaches into a mount point that the table lists, or lies in one that has been sighted,
    /// and nothing is mounted there.
    pub fn check_input_on(&self, machine: &str, input: &InputSpec) -> Result<()> {
        for url in lockstep_formats::urls_of(input) {
            let reach = Reach::of(&url);
            let is_reached =
                |point: &Path| !self.present.iter().any(|it| it.starts_with(point)) && reach.enters(point);
            let is_above = |point: &Path| {
                let is_on_it = |path: &Path| {
                    path.starts_with(point) && !self.is_covered(point, path) && !is_temporary_in(point, path)
                };
                reach.begins_at(is_on_it) && self.is_sighted(point)
            };
            let within = || Some((self.find_missing(url.as_ref(), is_reached)?, String::new()));
            let above = || {
                let point = self.find_missing(url.as_ref(), is_above)?;
                let remedy = format!(" or delete {}", self.sighting_of(&point)?.display());
                Some((point, remedy))
            };
            if let Some((point, remedy)) = within().or_else(above) {
                return Err(Error::Unavailable(format!(
                    "the input {url} may have files on a file system at {}, and nothing is mounted there on {machine}; \
                     mount it, or to read without it, take it out of /etc/fstab{remedy}",
                    point.display()
                )));
            }
        }
        Ok(())
    }

    /// Leaves a sighting of each listed mount that is in place. A process tries each only once, since its home may hang.
    pub fn sight_listed(&self, on_the_way_to: &Path) {
        static TRIED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
        let resolve = |it: &PathBuf| match self.present.contains(it) {
            true => it.clone(),
            false => self.resolve(it, on_the_way_to),
        };
        let points = self.expected.iter().map(resolve);
        let points = points.filter(|it| it.parent().is_some() && self.present.contains(it));
        let mut new = Vec::from_iter(points.filter_map(|point| Some((self.sighting_of(&point)?, point))));
        if new.is_empty() || self.notes.as_ref().is_some_and(|it| self.listed_and_missing(it).is_some()) {
            return;
        }
        if let Ok(mut tried) = TRIED.lock() {
            new.retain(|(path, _)| !tried.contains(path));
            tried.extend(new.iter().map(|(path, _)| path.clone()));
        }
        in_time(move || {
            for (path, point) in new.iter().filter(|(path, _)| !path.exists()) {
                let folder = Store::open(path.parent()?.to_str()?).ok()?;
                folder.put(path.file_name()?.to_str()?, format!("{}\n", point.display()).into()).ok()?;
            }
            Some(())
        });
    }

    fn is_sighted(&self, point: &Path) -> bool {
        self.sighting_of(point).and_then(|path| in_time(move || Some(path.exists()))) == Some(true)
    }

    /// Other machines and containers may share the home and the table, and never have the mount.
    fn sighting_of(&self, point: &Path) -> Option<PathBuf> {
        let key = format!("{}\0{}\0{}", self.host, self.root.as_deref().unwrap_or(""), point.display());
        let name = format!("{:032x}", lockstep_store::code::hash(key.as_bytes()));
        Some(self.notes.as_ref()?.with_file_name("sightings").join(name))
    }

    /// Gives an outage if the input reaches into a listed point, or lies in one, that is none of those on which its files were found.
    /// Only the others stay among those that are present.
    fn check_all_have_files(&mut self, input: &InputSpec, with_files: &[&str]) -> Result<()> {
        for url in lockstep_formats::urls_of(input) {
            let reach = Reach::of(&url);
            self.present.retain(|point| {
                let is_bare_above = || {
                    !with_files.iter().any(|it| Path::new(it).starts_with(point))
                        && reach.begins_at(|path| path.starts_with(point))
                };
                point.parent().is_none()
                    || with_files.iter().any(|it| point == Path::new(it))
                    || !(reach.enters(point) || is_bare_above())
            });
        }
        self.check_input_on("", input).map_err(|_| {
            Error::Unavailable(format!(
                "mounts have changed while the input {} was listed, and one of its disks has shown no files",
                input.edges
            ))
        })
    }

    /// Identifies a folder above an output, unless it lies in a bare mount point, which is not the disk that is meant.
    pub fn identify_on_its_disk(&self, folder: &Store, holding: Option<&str>) -> Result<String> {
        self.check_output(folder.url())?;
        outputs::identify(folder, holding)
    }

    /// Gives a missing mount point, and the path of a note that has it for this store under any of its names.
    fn noted_and_missing(&self, url: &str, real: &Path, is_new: bool) -> Option<(PathBuf, PathBuf)> {
        let judge = |path: PathBuf| {
            // The machine that exports the store may share the home, and rightly has no mount there.
            let note =
                read_note(&path).filter(|note| is_new || note.hosts.iter().any(|it| it.name == self.host))?;
            let is_missing = |it: &&PathBuf| self.is_missing_above(it, real) && !note.is_in_sight(it, real);
            let point = note.points.iter().find(is_missing)?.clone();
            let is_same = real_url(&note.url).is_ok_and(|it| Path::new(&it) == real);
            // The links on a mount are gone with it, so any path in its place may be a name of the store.
            // A place that is in use counts only if the mount was this machine's, and not a container's.
            let is_uncovered = |host: &Host| {
                let was_shared =
                    host.root.is_some() && host.root == self.root && !self.private.contains(&point);
                host.name == self.host
                    && !self.is_covered(&point, real)
                    && ((is_new && was_shared) || is_bare(&point))
                    && identify(&point).is_none_or(|it| !host.folders.contains(&it))
            };
            // An earlier release, which noted no root, listed unrelated mounts too for a store that is named through a link.
            let is_on_its_way = note.hosts.first().is_some_and(|it| it.root.is_some())
                || point == note.points[0]
                || Path::new(&note.url).starts_with(&point)
                || real_url(&note.url).is_ok_and(|it| Path::new(&it).starts_with(&point));
            (is_same || (is_on_its_way && note.hosts.iter().any(is_uncovered))).then_some((point, path))
        };
        let own = self.note_of(url)?;
        judge(own.clone()).or_else(|| {
            let folder = own.parent()?;
            let _call = calls::begin_if_folder(&folder.to_string_lossy().into());
            fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path()).find_map(judge)
        })
    }

    fn listed_and_missing(&self, path: &Path) -> Option<PathBuf> {
        self.find_missing(path, |point| path.starts_with(point) && !self.is_covered(point, path))
    }

    /// Gives the real path of a point that the table lists, at which nothing is mounted, and that matters to `path`.
    fn find_missing(&self, path: &Path, matters: impl Fn(&Path) -> bool) -> Option<PathBuf> {
        let is_missing =
            |point: &PathBuf| path.is_absolute() && !self.present.is_empty() && !self.present.contains(point);
        let points = self.expected.iter().filter(|it| is_missing(it)).map(|it| self.resolve(it, path));
        // An input's links may lead to a disk that does not lie above `path`, so a point that matters may still have links in it.
        let leads_to_a_mount = |point: &Path| {
            real_url(&point.to_string_lossy()).is_ok_and(|real| self.present.contains(&real.into()))
        };
        let mut points = points.filter(|it| is_missing(it) && matters(it) && !leads_to_a_mount(it));
        // Any program may write into a mount point while its mount is away, so what lies there counts only against a foreign table.
        points.find(|it| !self.is_table_foreign || is_bare(it))
    }

    /// Follows the links in a listed point, as `mount` does. It looks at no server's mount but those above `path`, since any may hang.
    fn resolve(&self, point: &Path, path: &Path) -> PathBuf {
        let (mut real, mut rest, mut links) = (PathBuf::new(), point.to_owned(), 0);
        loop {
            let mut names = rest.components();
            match names.next() {
                None => return real,
                Some(Component::ParentDir) => _ = real.pop(),
                Some(name) => real.push(name),
            }
            rest = names.as_path().to_owned();
            let may_hang = self.served.iter().any(|it| real.starts_with(it) && !path.starts_with(it));
            if links < MOST_LINKS && !may_hang && !self.present.contains(&real) {
                let _call = calls::begin_if_folder(&real.to_string_lossy().into());
                if let Ok(target) = fs::read_link(&real) {
                    real.pop();
                    (rest, links) = (target.join(rest), links + 1);
                }
            }
        }
    }

    /// A path that lies on a further mount below the point does not belong on the missing one.
    fn is_covered(&self, point: &Path, path: &Path) -> bool {
        self.present.iter().any(|it| it.starts_with(point) && path.starts_with(it))
    }

    /// Notes the mount point under a store that is there, and drops the notes of that mount's stores that have been deleted.
    /// A home that cannot be written to only leaves the store without this guard.
    pub fn note(&self, store: &Store) -> Option<()> {
        let note = self.note_of(store.url()).filter(|_| store.is_local())?;
        let (real, folder) = (PathBuf::from(real_url(store.url()).ok()?), note.parent()?);
        let point = self.present.iter().filter(|it| real.starts_with(it)).max()?;
        let _call = calls::begin_if_folder(&folder.to_string_lossy().into());
        // Machines that share the home may have the store on another mount, and their note must stay.
        let is_of_others =
            |it: Note| it.points[0] != *point && it.hosts.iter().any(|it| it.name != self.host);
        let note = match read_note(&note).is_some_and(is_of_others) {
            true => self.note_of(&format!("{}\0{}", store.url(), point.display()))?,
            false => note.clone(),
        };
        // The mount may have vanished since the store was set up, and what was seen then says nothing.
        let is_in_place = || store.check_in_place().ok();
        let has_link = real != Path::new(store.url());
        if point == Path::new("/") && !has_link {
            return is_in_place().and_then(|()| fs::remove_file(note).ok());
        }
        fs::create_dir_all(folder).ok()?;
        let mut others = Vec::from_iter(fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path()));
        others.retain(|other| *other != note);
        others.sort_by_cached_key(|other| Reverse(fs::metadata(other).and_then(|it| it.modified()).ok()));
        let is_deleted = |Note { points, url, .. }| {
            let is_hidden = |real: String| points.iter().any(|it| self.is_missing_above(it, real.as_ref()));
            points[0] == *point
                && matches!(fs::exists(&url), Ok(false))
                && !real_url(&url).is_ok_and(is_hidden)
        };
        for (newer, other) in others.into_iter().enumerate() {
            if newer + 1 >= MOST_NOTES || read_note(&other).is_some_and(is_deleted) {
                is_in_place()?;
                fs::remove_file(other).ok();
            }
        }
        // Without the mount on which a link lies, the store's path ends under that.
        let links = links_on_the_way(store.url().as_ref());
        let others =
            self.present.iter().filter(|it| *it != point && links.iter().any(|link| link.starts_with(it)));
        let others = others.filter_map(|it| it.to_str()).filter(|it| !it.contains('\n'));
        let points = Vec::from_iter([point.to_str()?].into_iter().chain(others));
        let mut hosts =
            read_note(&note).filter(|it| it.points[0] == *point).map_or(Vec::new(), |it| it.hosts);
        hosts.retain(|host| host.name != self.host);
        let folders = real.ancestors().take_while(|it| it.starts_with(point));
        let folders = folders.map(|it| identify(it).unwrap_or_default()).collect();
        hosts.insert(0, Host { name: self.host.clone(), folders, root: self.root.clone() });
        hosts.truncate(MOST_HOSTS);
        let hosts = Vec::from_iter(hosts.iter().map(|Host { name, folders, root }| {
            let root = root.as_ref().map_or(String::new(), |it| format!("/{ROOT_PREFIX}{it}"));
            format!("{name}/{}{root}", folders.join("/"))
        }));
        let content = format!("{}\n{}\0{}", points.join("\0"), store.url(), hosts.join("\0"));
        is_in_place()?;
        Store::open(folder.to_str()?).ok()?.put(note.file_name()?.to_str()?, content.into()).ok()
    }

    fn is_missing_above(&self, point: &Path, path: &Path) -> bool {
        path.starts_with(point) && !self.present.iter().any(|it| it == point)
    }

    fn note_of(&self, store_url: &str) -> Option<PathBuf> {
        Some(self.notes.as_ref()?.join(format!("{:032x}", lockstep_store::code::hash(store_url.as_bytes()))))
    }
}

/// Gives an outage if the store belongs on a mount that this machine is known to lack.
pub fn check_mounted(store: &Store) -> Result<()> {
    Mounts::of_this_machine().check(store)
}

/// Gives an outage if a job's output, or a part of its input, belongs on a mount that this machine lists and lacks.
pub fn check_job_mounted(spec: &JobSpec) -> Result<()> {
    let mounts = Mounts::of_this_machine();
    mounts.check_output_on("this machine", &real_url(&spec.output)?)?;
    mounts.check_input_on("this machine", &spec.input)
}

/// Where an input could have files. Its folders are walked only once somebody asks.
struct Reach<'a> {
    url: &'a str,
    /// The input's real path, and those of the links on the way to it.
    starts: OnceCell<Vec<PathBuf>>,
    /// The real targets of the links within it.
    targets: OnceCell<Vec<String>>,
}

impl Reach<'_> {
    fn of(url: &str) -> Reach<'_> {
        Reach { url, starts: OnceCell::new(), targets: OnceCell::new() }
    }

    /// Whether it could have files in a mount point that does not lie above it.
    fn enters(&self, point: &Path) -> bool {
        lockstep_formats::reaches_into(self.url, &point.to_string_lossy())
            || self.has_link_to(|target| point.starts_with(target))
    }

    /// Whether the input, or a part of it that a link leads to, has its top at such a real path.
    fn begins_at(&self, is_such: impl Fn(&Path) -> bool) -> bool {
        let find = || {
            let real = real_url(self.url).ok().map(PathBuf::from);
            links_on_the_way(self.url.as_ref()).into_iter().chain(real).collect()
        };
        self.url.starts_with('/')
            && (self.starts.get_or_init(find).iter().any(|it| is_such(it)) || self.has_link_to(is_such))
    }

    fn has_link_to(&self, is_such: impl Fn(&Path) -> bool) -> bool {
        self.targets
            .get_or_init(|| lockstep_formats::linked_from(self.url))
            .iter()
            .any(|it| is_such(it.as_ref()))
    }
}

/// Whether a path lies in the folder for temporary files, and that in the point. Python has just written its tables there.
fn is_temporary_in(point: &Path, path: &Path) -> bool {
    let folder = env::temp_dir().to_str().and_then(|it| real_url(it).ok());
    folder.is_some_and(|it| Path::new(&it).starts_with(point) && path.starts_with(it))
}

/// Gives the outcome of `list`, unless a listed disk of the input was missing meanwhile, or may have been.
pub(crate) fn list_input(input: &InputSpec, list: impl Fn() -> Outcome) -> Outcome {
    let table = fs::File::open("/proc/self/mounts");
    let check = || {
        let mounts = Mounts::of_this_machine();
        mounts.check_input_on("the coordinator's machine", input).map(|()| mounts)
    };
    let before = check()?;
    for url in lockstep_formats::urls_of(input).iter().filter(|it| it.starts_with('/')) {
        before.sight_listed(url.as_ref());
    }
    let (listed, now) = (list(), check()?);
    // The open table tells of any change, even one that has been undone.
    let has_changed = |table: fs::File| {
        poll(&mut [PollFd::new(&table, PollFlags::PRI)], Some(&Timespec::default())) == Ok(1)
    };
    let doubt = |listed: &Outcome, steady: &[PathBuf]| {
        let Ok(Answer::Input { mounts, .. }) = listed else { return None };
        let with_files =
            mounts.iter().map(|it| it.url.as_str()).chain(steady.iter().filter_map(|it| it.to_str()));
        let mut sure = now.clone();
        let outage = sure.check_all_have_files(input, &Vec::from_iter(with_files)).err()?;
        Some((outage, Vec::from_iter(now.present.iter().filter(|it| !sure.present.contains(it)).cloned())))
    };
    let Some((outage, points)) = table.is_ok_and(has_changed).then(|| doubt(&listed, &[])).flatten() else {
        return listed;
    };
    // Other mounts may change all the time, so the disks that have shown no files are watched through a second listing.
    let held = Option::<Vec<_>>::from_iter(points.iter().map(|it| hold_mount(it))).ok_or(outage.clone())?;
    let listed = list();
    let is_steady =
        |(point, (_, id)): (&PathBuf, &(OwnedFd, u64))| hold_mount(point).is_some_and(|it| it.1 == *id);
    if points.iter().zip(&held).all(is_steady) && doubt(&listed, &points).is_none() {
        listed
    } else {
        Err(outage)
    }
}

/// Opens what is mounted at a point, and gives the mount's number. No other mount gets that while this one is open.
fn hold_mount(point: &Path) -> Option<(OwnedFd, u64)> {
    let _call = calls::begin_if_folder(&point.to_string_lossy().into());
    let root = rustix::fs::open(point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let found = statx(&root, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
    found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT).then_some((root, found.stx_mnt_id))
}

/// Gives the point of the mount that a real path lies on, unless that is the root. It asks no disk, since that may hang.
pub(crate) fn point_above(path: &str) -> Option<String> {
    let points = mount_points(&String::from_utf8_lossy(&fs::read("/proc/self/mounts").ok()?));
    let point =
        points.into_iter().filter(|it| Path::new(path).starts_with(it) && it.parent().is_some()).max()?;
    point.into_os_string().into_string().ok()
}

/// Whether anything is mounted at this folder, be it sound or not.
pub(crate) fn is_mounted(folder: &Store) -> bool {
    let is_listed = || point_above(folder.url()).as_deref() == Some(folder.url());
    // An automounter mounts a disk only once somebody looks at it.
    is_listed() || (folder.sample_names("", 1).is_ok() && is_listed())
}

/// Gives the real path of each link that is followed on the way to `path`.
pub(crate) fn links_on_the_way(path: &Path) -> Vec<PathBuf> {
    let _call = calls::begin_if_folder(&path.to_string_lossy().into());
    let (mut links, mut paths) = (Vec::new(), vec![path.to_owned()]);
    while let Some(path) = paths.pop() {
        for step in path.ancestors().filter(|it| it.is_symlink()) {
            let Some(folder) = step.parent().and_then(|it| it.canonicalize().ok()) else { continue };
            let link = folder.join(step.file_name().unwrap_or_default());
            if !links.contains(&link) {
                // Collecting the components drops a final slash, with which a link would not show as one.
                paths.extend(fs::read_link(&link).map(|target| folder.join(target).components().collect()));
                links.push(link);
            }
        }
    }
    links
}

fn is_bare(point: &Path) -> bool {
    let _call = calls::begin_if_folder(&point.to_string_lossy().into());
    fs::read_dir(point).is_ok_and(|mut names| names.next().is_none())
}

fn read_note(note: &Path) -> Option<Note> {
    let _call = calls::begin_if_folder(&note.to_string_lossy().into());
    let content = fs::read_to_string(note).ok()?;
    let (points, rest) = content.split_once('\n')?;
    let mut rest = rest.split('\0').map(str::to_owned);
    let host = |text: String| {
        let (name, folders) = text.split_once('/').unwrap_or((&text, ""));
        let mut folders = Vec::from_iter(folders.split('/').map(str::to_owned));
        let root = folders.pop_if(|it| it.starts_with(ROOT_PREFIX)).map(|it| it[ROOT_PREFIX.len()..].into());
        Host { name: name.to_owned(), folders, root }
    };
    Some(Note {
        points: points.split('\0').map(Into::into).collect(),
        url: rest.next()?,
        hosts: rest.map(host).collect(),
    })
}

/// The device is part of a folder's identity here, since a snapshot of a file system keeps inodes and times of birth.
fn identify(folder: &Path) -> Option<String> {
    let _call = calls::begin_if_folder(&folder.to_string_lossy().into());
    let found = fs::metadata(folder).ok()?;
    let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Some(format!("{}:{}@{}", found.dev(), found.ino(), born.unwrap_or_default().as_nanos()))
}

fn in_time<T: Send + 'static>(read: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    let (sender, content) = mpsc::channel();
    start_thread("note", move || _ = sender.send(read())).ok()?;
    content.recv_timeout(NOTE_PATIENCE).ok()?
}

/// Reads a table in the format of `/etc/fstab`, without the lines that are mounted only on demand.
fn mount_points(table: &str) -> Vec<PathBuf> {
    let point = |line: &str| match Vec::from_iter(line.split_ascii_whitespace())[..] {
        [device, point, _, ref rest @ ..]
            if !device.starts_with('#')
                && !rest.first().is_some_and(|options| options.split(',').any(|it| it == "noauto")) =>
        {
            Some(unescape(point)).filter(|point| point.is_absolute())
        }
        _ => None,
    };
    table.lines().filter_map(point).collect()
}

/// Gives the type of the file system that such a table has at the root.
fn root_type(table: &str) -> Option<&str> {
    table.lines().rev().find_map(|line| match Vec::from_iter(line.split_ascii_whitespace())[..] {
        [device, "/", kind, ..] if !device.starts_with('#') => Some(kind),
        _ => None,
    })
}

/// Reads a path as tables of mounts write it.
pub(crate) fn unescape(point: &str) -> PathBuf {
    let escapes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", r"\")];
    escapes.iter().fold(point.to_owned(), |point, (code, sign)| point.replace(code, sign)).into()
}

#[cfg(test)]
mod tests {
    use lockstep_store::cluster;

    use super::*;

    /// The table of a machine that has a file system at each of these places, besides its root.
    fn table(points: &[&Path]) -> String {
        let line =
            |point: &&Path| format!("nas:/x {} nfs rw 0 0\n", point.to_str().unwrap().replace(' ', r"\040"));
        format!("# a b c d\n/dev/a / ext4 rw 0 0\n{}", String::from_iter(points.iter().map(line)))
    }

    fn outage(outcome: Result<()>) -> String {
        let Err(Error::Unavailable(why)) = outcome else { panic!("{outcome:?} is no outage") };
        why
    }

    /// Puts another folder in a mount's place, as its loss does.
    fn uncover(point: &Path) {
        fs::rename(point, point.with_extension("unmounted")).unwrap();
        fs::create_dir(point).unwrap();
    }

    #[test]
    fn a_folder_that_a_container_had_as_a_mount_of_its_own_is_not_missing_outside() {
        let site = tempfile::tempdir().unwrap();
        let (outer, notes) = (site.path().canonicalize().unwrap().join("disk"), site.path().join("notes"));
        let project = outer.join("project");
        let store = Store::open(project.join("store").to_str().unwrap()).unwrap();
        let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(notes.clone()));
        let (container, host, bare) = (mounts(&[&project]), mounts(&[&outer]), mounts(&[]));
        for (first, second) in [(&container, &bare), (&container, &host), (&host, &container)] {
            store.put(&log::path(0), "first".into()).unwrap();
            first.note(&store).unwrap();
            second.check(&store).unwrap();
            fs::remove_dir_all(store.url()).unwrap();
            second.check(&store).unwrap();
            second.check(&Store::open(project.join("deeper/store").to_str().unwrap()).unwrap()).unwrap();
        }
        // The folder above is still the same, but it was not on the store's mount.
        container.note(&store).unwrap();
        uncover(&project);
        outage(host.check(&store));
    }

    #[test]
    fn a_store_that_lay_on_a_mount_is_not_founded_anew_while_that_is_gone() {
        let site = tempfile::tempdir().unwrap();
        let (point, notes) = (site.path().canonicalize().unwrap().join("my disk"), site.path().join("notes"));
        let mounts = |present| Mounts::new(&table(present), "", Some(notes.clone()));
        let points = [&*point];
        let (mounted, gone) = (mounts(&points), mounts(&[]));
        let [store, other] =
            ["store", "other"].map(|name| Store::open(point.join(name).to_str().unwrap()).unwrap());
        gone.check(&store).unwrap();
        mounted.note(&store).unwrap();
        let note = mounted.note_of(store.url()).unwrap();
        assert!(outage(gone.check(&store)).ends_with(&format!("delete {}", note.display())));
        // An emptied store on its mount works. Another name may be that of a link on the mount.
        mounted.check(&store).unwrap();
        outage(gone.check(&other));

        mounted.note(&other).unwrap();
        assert!(!note.exists());
    }

    #[test]
    fn a_note_holds_for_every_name_of_its_store() {
        let names = ["disk/store", "alias/store", "other-alias/store"];
        for (first, second) in names.into_iter().flat_map(|first| names.map(|second| (first, second))) {
            let site = tempfile::tempdir().unwrap();
            let root = site.path().canonicalize().unwrap();
            let (point, notes) = (root.join("disk"), root.join("notes"));
            fs::create_dir(&point).unwrap();
            for link in ["alias", "other-alias"] {
                std::os::unix::fs::symlink(&point, root.join(link)).unwrap();
            }
            let open = |name| Store::open(root.join(name).to_str().unwrap()).unwrap();
            let mounts = |present: String| Mounts::new(&present, "", Some(notes.clone()));
            let (mounted, gone) = (mounts(table(&[&point])), mounts(table(&[])));
            mounted.note(&open(first)).unwrap();
            uncover(&point);
            let remedy = format!("delete {}", mounted.note_of(open(first).url()).unwrap().display());
            assert!(outage(gone.check(&open(second))).ends_with(&remedy));
            open(second).put(&log::path(0), "old".into()).unwrap();
            assert!(outage(gone.check(&open(second))).ends_with(&remedy));
            mounted.check(&open(second)).and(gone.check(&open("another"))).unwrap();
            assert!(outage(gone.check(&open("alias/another"))).ends_with(&remedy));
        }
    }

    #[test]
    fn an_old_copy_that_a_missing_mount_uncovers_is_not_served() {
        let site = tempfile::tempdir().unwrap();
        let (point, notes) = (site.path().canonicalize().unwrap().join("disk"), site.path().join("notes"));
        let store = Store::open(point.join("store").to_str().unwrap()).unwrap();
        store.put(&log::path(0), "first".into()).unwrap();
        let (mounted, gone) = (table(&[&point]), table(&[]));
        let on = |host: &str, present| Mounts {
            host: host.into(),
            ..Mounts::new(present, "", Some(notes.clone()))
        };
        for host in ["one", "two"] {
            on(host, &mounted).note(&store).unwrap();
        }
        uncover(&point);
        let store = Store::open(store.url()).unwrap();
        store.put(&log::path(0), "first".into()).unwrap();
        let note = on("one", &gone).note_of(store.url()).unwrap();
        for host in ["one", "two"] {
            assert!(outage(on(host, &gone).check(&store)).ends_with(&format!("delete {}", note.display())));
            on(host, &mounted).check(&store).unwrap();
        }
        on("file server", &gone).check(&store).unwrap();

        // A store that has been moved off its mount works once nothing names that any more.
        fs::remove_file(note).unwrap();
        assert!(outage(Mounts::new(&gone, &mounted, None).check(&store)).contains("/etc/fstab"));
        on("one", &gone).check(&store).unwrap();
    }

    #[test]
    fn a_file_server_that_shares_the_home_leaves_the_note_of_its_clients_alone() {
        for has_own_disk in [false, true] {
            let site = tempfile::tempdir().unwrap();
            let root = site.path().canonicalize().unwrap();
            let point = root.join("share");
            let store = Store::open(point.join("store").to_str().unwrap()).unwrap();
            store.put(&log::path(0), "first".into()).unwrap();
            let on = |host: &str, present: &[&Path]| Mounts {
                host: host.into(),
                ..Mounts::new(&table(present), "", Some(root.join("notes")))
            };
            on("client", &[&root, &point]).note(&store).unwrap();
            on("server", &Vec::from_iter(has_own_disk.then_some(&*root))).note(&store);
            assert_eq!(fs::read_dir(root.join("notes")).unwrap().count(), 1 + usize::from(has_own_disk));
            uncover(&point);
            let store = Store::open(store.url()).unwrap();
            assert!(
                outage(on("client", &[&root]).check(&store)).contains(&format!("at {},", point.display()))
            );
        }
    }

    #[test]
    fn a_note_does_not_hold_up_a_store_whose_link_no_longer_leads_to_the_mount() {
        let site = tempfile::tempdir().unwrap();
        let (point, link) = (site.path().canonicalize().unwrap().join("disk"), site.path().join("link"));
        std::os::unix::fs::symlink(&point, &link).unwrap();
        let store = Store::open(link.join("store").to_str().unwrap()).unwrap();
        let notes = Some(site.path().join("notes"));
        let mounts = |present: String| Mounts::new(&present, "", notes.clone());
        mounts(table(&[&point])).note(&store).unwrap();
        outage(mounts(table(&[])).check(&store));
        fs::remove_file(link).unwrap();
        mounts(table(&[])).check(&store).unwrap();
    }

    #[test]
    fn a_store_is_not_founded_anew_while_the_link_to_it_is_gone_with_a_mount_of_its_own() {
        let site = tempfile::tempdir().unwrap();
        let [near, far] = ["near", "far"].map(|name| site.path().canonicalize().unwrap().join(name));
        fs::create_dir(&near).unwrap();
        std::os::unix::fs::symlink(&far, near.join("link")).unwrap();
        let store = Store::open(near.join("link/store").to_str().unwrap()).unwrap();
        let notes = Some(site.path().join("notes"));
        let mounts = |present: String| Mounts::new(&present, "", notes.clone());
        mounts(table(&[&near, &far])).note(&store).unwrap();
        fs::remove_file(near.join("link")).unwrap();
        for present in [table(&[]), table(&[&far])] {
            assert!(outage(mounts(present).check(&store)).contains(&format!("at {},", near.display())));
        }
        mounts(table(&[&near])).check(&store).unwrap();
    }

    #[test]
    fn a_link_on_a_mount_is_remembered_wherever_it_leads_and_whatever_starts_while_it_is_gone() {
        let site = tempfile::tempdir().unwrap();
        let [near, far] = ["near", "far"].map(|name| site.path().canonicalize().unwrap().join(name));
        fs::create_dir(&near).unwrap();
        std::os::unix::fs::symlink(&far, site.path().join("link")).unwrap();
        let [store, other] = [near.join("link/store"), site.path().join("link/other")]
            .map(|path| Store::open(path.to_str().unwrap()).unwrap());
        let notes = Some(site.path().join("notes"));
        let mounts = |present: String| Mounts::new(&present, "", notes.clone());
        for staying in [&[][..], &[&*far]] {
            std::os::unix::fs::symlink(&far, near.join("link")).unwrap();
            mounts(table(&[staying, &[&near]].concat())).note(&store);
            fs::remove_file(near.join("link")).unwrap();
            mounts(table(staying)).note(&other);
            assert!(
                outage(mounts(table(staying)).check(&store)).contains(&format!("at {},", near.display()))
            );
        }
    }

    #[test]
    fn no_store_is_founded_in_an_empty_mount_point_whose_links_are_gone_with_the_mount() {
        for (first, second) in [("latest/store", "2027/store"), ("2027/store", "latest/store")] {
            let site = tempfile::tempdir().unwrap();
            let (point, notes) =
                (site.path().canonicalize().unwrap().join("disk"), site.path().join("notes"));
            fs::create_dir_all(point.join("2027/store")).unwrap();
            std::os::unix::fs::symlink("2027", point.join("latest")).unwrap();
            let open = |name| Store::open(point.join(name).to_str().unwrap()).unwrap();
            let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(notes.clone()));
            mounts(&[&point]).note(&open(first)).unwrap();
            fs::rename(&point, site.path().join("away")).unwrap();
            fs::create_dir(&point).unwrap();
            assert!(outage(mounts(&[]).check(&open(second))).contains(&format!("at {},", point.display())));

            // Another machine may never have had the mount, and a folder that is in use may have been a mount only in a container.
            Mounts { host: "another".into(), ..mounts(&[]) }.check(&open(second)).unwrap();
            fs::write(point.join("in use"), "").unwrap();
            Mounts { root: Some("another".into()), ..mounts(&[]) }.check(&open("another")).unwrap();
        }
    }

    #[test]
    fn no_store_is_founded_in_a_mount_point_that_is_in_use_or_gone_by_a_link_that_was_on_the_mount() {
        for (first, second) in [("latest/store", "2027/store"), ("2027/store", "latest/store")] {
            let site = tempfile::tempdir().unwrap();
            let (point, notes) =
                (site.path().canonicalize().unwrap().join("disk"), site.path().join("notes"));
            fs::create_dir_all(point.join("2027/store")).unwrap();
            std::os::unix::fs::symlink("2027", point.join("latest")).unwrap();
            let open = |name| Store::open(point.join(name).to_str().unwrap()).unwrap();
            let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(notes.clone()));
            mounts(&[&point]).note(&open(first)).unwrap();
            fs::rename(&point, site.path().join("away")).unwrap();
            outage(mounts(&[]).check(&open(second)));
            fs::create_dir_all(point.join("scratch")).unwrap();
            assert!(outage(mounts(&[]).check(&open(second))).contains(&format!("at {},", point.display())));

            // A service's own `/tmp` says nothing of the machine's, and a store that has a log is not a new one.
            Mounts { private: vec![point.clone()], ..mounts(&[]) }.check(&open(second)).unwrap();
            open("another").put(&log::path(0), "first".into()).unwrap();
            mounts(&[]).check(&open("another")).unwrap();
        }
    }

    #[test]
    fn the_note_of_a_linked_store_does_not_hold_an_unrelated_mount_point() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("home/store")).unwrap();
        fs::create_dir(root.join("disk")).unwrap();
        std::os::unix::fs::symlink("home", root.join("link")).unwrap();
        let open = |name| Store::open(root.join(name).to_str().unwrap()).unwrap();
        let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(root.join("notes")));
        mounts(&[&root.join("disk")]).note(&open("link/store")).unwrap();
        mounts(&[]).check(&open("disk/store")).unwrap();
    }

    #[test]
    fn a_note_holds_a_mount_point_through_which_a_link_led_to_its_store() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let [near, far] = ["near", "far"].map(|name| root.join(name));
        fs::create_dir_all(far.join("store")).unwrap();
        fs::create_dir(&near).unwrap();
        std::os::unix::fs::symlink(&far, near.join("project")).unwrap();
        std::os::unix::fs::symlink(near.join("project"), root.join("link")).unwrap();
        let open = |name| Store::open(root.join(name).to_str().unwrap()).unwrap();
        let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(root.join("notes")));
        mounts(&[&near, &far]).note(&open("link/store")).unwrap();
        fs::rename(&near, root.join("away")).unwrap();
        fs::create_dir(&near).unwrap();
        outage(mounts(&[&far]).check(&open("near/current/store")));
    }

    #[test]
    fn a_note_holds_each_mount_of_a_chain_of_links_although_all_are_missing() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let [first, second, last] = ["first", "second", "last"].map(|name| root.join(name));
        [&first, &second, &last.join("store")].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
        std::os::unix::fs::symlink("../second/link/", first.join("link")).unwrap();
        std::os::unix::fs::symlink(&last, second.join("link")).unwrap();
        let open = |name| Store::open(root.join(name).to_str().unwrap()).unwrap();
        let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(root.join("notes")));
        mounts(&[&first, &second, &last]).note(&open("first/link/store")).unwrap();
        [&first, &second].into_iter().for_each(|point| uncover(point));
        outage(mounts(&[&last]).check(&open("second/link/store")));
    }

    #[test]
    fn the_point_above_a_path_is_found_whether_or_not_the_path_exists() {
        assert_eq!(point_above("/proc/no/such/folder").as_deref(), Some("/proc"));
        assert_eq!(point_above("/procession"), None);
        assert!(is_mounted(&Store::open("/proc").unwrap()));
        assert!(!is_mounted(&Store::open("/proc/self").unwrap()));
    }

    #[test]
    fn a_mount_that_vanishes_just_before_it_is_noted_changes_no_note() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap().join("disk");
        let mounts = |present: &[&Path]| Mounts::new(&table(present), "", Some(site.path().join("notes")));
        let stores = ["first", "second"].map(|name| Store::open(point.join(name).to_str().unwrap()).unwrap());
        for store in &stores {
            store.put(&log::path(0), "first".into()).unwrap();
            mounts(&[&point]).note(&cluster::in_use(store)).unwrap();
        }
        let notes = || stores.each_ref().map(|it| fs::read(mounts(&[]).note_of(it.url()).unwrap()).ok());
        let before = notes();
        uncover(&point);
        for present in [&[][..], &[&*point]] {
            assert_eq!(mounts(present).note(&cluster::in_use(&stores[0])), None);
            assert_eq!(notes(), before);
        }
    }

    #[test]
    fn the_oldest_notes_give_way() {
        let site = tempfile::tempdir().unwrap();
        let (point, notes) = (site.path().canonicalize().unwrap(), site.path().join("notes"));
        fs::create_dir(&notes).unwrap();
        for age in 0..MOST_NOTES as u64 {
            let written = std::time::UNIX_EPOCH + std::time::Duration::from_secs(100_000 - age);
            fs::File::create(notes.join(age.to_string())).unwrap().set_modified(written).unwrap();
        }
        let mounts = Mounts::new(&table(&[&point]), "", Some(notes.clone()));
        mounts.note(&Store::open(point.join("store").to_str().unwrap()).unwrap()).unwrap();
        assert_eq!(fs::read_dir(&notes).unwrap().count(), MOST_NOTES);
        assert!(!notes.join((MOST_NOTES - 1).to_string()).exists());
    }

    /// A pipe that nobody writes to stands in for a note in a home that hangs.
    #[test]
    fn a_store_that_has_a_log_does_not_wait_for_its_note() {
        let site = tempfile::tempdir().unwrap();
        let store = Store::open(site.path().join("store").to_str().unwrap()).unwrap();
        store.put(&log::path(0), "first".into()).unwrap();
        let mounts = Mounts::new(&table(&[]), "", Some(site.path().into()));
        let note = mounts.note_of(store.url()).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(note).status().unwrap().success());
        let (sender, outcome) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(mounts.check(&store)));
        outcome.recv_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap();
    }

    #[test]
    fn no_store_is_founded_in_a_bare_mount_point_that_the_machine_lists() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap();
        let store = Store::open(point.join("store").to_str().unwrap()).unwrap();
        let mounts = |present: String| Mounts::new(&present, &table(&[&point]), None);
        assert!(outage(mounts(table(&[])).check(&store)).contains("/etc/fstab"));
        mounts(table(&[&point])).check(&store).unwrap();
    }

    #[test]
    fn no_output_is_begun_in_a_mount_point_that_the_machine_lists() {
        let listed = table(&["/results".as_ref()]);
        let [gone, mounted] = [&table(&[]), &listed].map(|present| Mounts::new(present, &listed, None));
        assert!(outage(gone.check_output("/results/ranks/monday")).contains("at /results,"));
        mounted.check_output("/results/ranks/monday").unwrap();
        gone.check_output("/results-2/monday").and(gone.check_output("s3://results/monday")).unwrap();
    }

    #[test]
    fn a_line_of_the_table_counts_although_it_has_a_link_or_no_options() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let (point, output) = (root.join("real/disk"), format!("{}/real/disk/ranks", root.display()));
        fs::create_dir_all(&point).unwrap();
        for (link, target) in [("above", "./real".as_ref()), ("at", &*point), ("real/back", "../at".as_ref())]
        {
            std::os::unix::fs::symlink::<&Path, _>(target, root.join(link)).unwrap();
        }
        let lines = ["above/disk", "at", "above/back/"].map(|name| table(&[&root.join(name)]));
        for listed in lines.into_iter().chain([format!("/dev/b {} ext4", point.display())]) {
            outage(Mounts::new(&table(&[]), &listed, None).check_output(&output));
            Mounts::new(&table(&[&point]), &listed, None).check_output(&output).unwrap();
        }
        std::os::unix::fs::symlink("loop", root.join("loop")).unwrap();
        Mounts::new(&table(&[]), &table(&[&root.join("loop")]), None).check_output(&output).unwrap();
    }

    #[test]
    fn a_line_of_the_table_counts_although_its_link_lies_on_another_local_mount() {
        outage(check_output_with_a_link_on("xfs"));
    }

    #[test]
    #[should_panic(expected = "known bug: the output would go into the bare point")]
    fn a_line_of_the_table_counts_although_its_link_lies_on_another_servers_mount() {
        assert!(
            check_output_with_a_link_on("nfs4").is_err(),
            "known bug: the output would go into the bare point"
        );
    }

    fn check_output_with_a_link_on(file_system: &str) -> Result<()> {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let (point, other) = (root.join("disk"), root.join("other"));
        [&point, &other].iter().for_each(|folder| fs::create_dir(folder).unwrap());
        std::os::unix::fs::symlink(&point, other.join("link")).unwrap();
        let (listed, output) = (table(&[&other.join("link")]), format!("{}/ranks", point.display()));
        outage(Mounts::new(&table(&[]), &listed, None).check_output(&output));
        let mounted = format!("{}\nsource {} {file_system} rw 0 0", table(&[]), other.display());
        Mounts::new(&mounted, &listed, None).check_output(&output)
    }

    #[test]
    fn no_input_is_listed_while_a_disk_that_it_reaches_into_is_missing() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let point = root.join("in/d1/disk");
        fs::create_dir_all(&point).unwrap();
        std::os::unix::fs::symlink("in", root.join("link")).unwrap();
        fs::create_dir(root.join("farm")).unwrap();
        std::os::unix::fs::symlink(&point, root.join("farm/d1")).unwrap();
        fs::create_dir_all(root.join("deep/a")).unwrap();
        std::os::unix::fs::symlink("../../farm", root.join("deep/a/b")).unwrap();
        std::os::unix::fs::symlink(".", root.join("deep/a/loop")).unwrap();
        let listed = table(&[&point]);
        let check = |present: &str, name: &str| {
            let url = format!("{}/{name}", root.display());
            let inputs = [
                InputSpec { edges: url.clone(), ..InputSpec::default() },
                InputSpec { edges: "s3://graphs/d*".into(), vertices: Some(url), ..InputSpec::default() },
            ];
            inputs.map(|input| Mounts::new(present, &listed, None).check_input_on("this machine", &input))
        };
        for name in [
            "in",
            "link/",
            "in/d*",
            "in/d*/*/*.tsv",
            "in/{d0,d1}/disk/a/*.tsv",
            "in/**/*.tsv",
            "farm",
            "farm/*/*.tsv",
            "deep",
            "deep/*/b/*/*.tsv",
            "{in/d0/disk,in/d1/disk/a}/*.tsv",
            "*/d1/**",
        ] {
            assert!(
                check(&table(&[]), name).map(outage).iter().all(|it| it.contains("in/d1/disk,")),
                "{name}"
            );
            assert_eq!(check(&listed, name), [Ok(()), Ok(())], "{name}");
        }
        for name in [
            "in/d0",
            "in/*.tsv",
            "in/d*/*.tsv",
            "in/e*/**",
            "farm/*.tsv",
            "deep/*/c/*/*.tsv",
            "in/{d1",
            "in/d1/disk",
            "in/d1/disk/*.tsv",
            "i",
        ] {
            assert_eq!(check(&table(&[]), name), [Ok(()), Ok(())], "{name}");
        }
    }

    #[test]
    fn an_input_behind_a_link_is_read_if_its_disk_is_mounted_and_is_listed_through_another_link() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let (big, disk) = (root.join("big"), root.join("big/disks/d1"));
        for folder in ["big/in", "big/disks/d1", "farm"] {
            fs::create_dir_all(root.join(folder)).unwrap();
        }
        for (link, target) in [("big/in/d1", "../disks/d1"), ("graph", "big/in"), ("farm/a", "../big/in")] {
            std::os::unix::fs::symlink(target, root.join(link)).unwrap();
        }
        let listed = table(&[&big, &big.join("in/d1")]);
        for name in ["big/in", "graph", "graph/*/*.tsv", "farm"] {
            let input = InputSpec { edges: format!("{}/{name}", root.display()), ..InputSpec::default() };
            let check = |present| Mounts::new(&table(present), &listed, None).check_input_on("", &input);
            let present = [&*big, &*disk];
            assert_eq!(check(&present), Ok(()), "{name}");
            assert!(check(&present[..1]).is_err(), "{name}");
        }
    }

    #[test]
    fn a_listing_is_in_doubt_only_for_a_listed_disk_within_the_input_that_has_shown_no_files() {
        let listed = table(&["/in", "/in/d0", "/in/d1", "/other"].map(Path::new));
        let input = InputSpec { edges: "/in".into(), ..InputSpec::default() };
        let check = |points| Mounts::new(&listed, &listed, None).check_all_have_files(&input, points);
        outage(check(&["/in/d0"]));
        check(&["/in/d0", "/in/d1"]).unwrap();
    }

    #[test]
    fn an_old_copy_of_the_input_that_a_missing_mount_uncovers_is_not_read() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap();
        let point = root.join("disk");
        for folder in ["disk/in", "disk/other", "folders/a", "files"] {
            fs::create_dir_all(root.join(folder)).unwrap();
        }
        fs::write(point.join("in/edges.tsv"), "1 2").unwrap();
        for (link, target) in [("link", "in"), ("folders/a/b", "in"), ("files/a.tsv", "in/edges.tsv")] {
            std::os::unix::fs::symlink(point.join(target), root.join(link)).unwrap();
        }
        let input =
            |name: &str| InputSpec { edges: format!("{}/{name}", root.display()), ..InputSpec::default() };
        let mounts = |present| Mounts::new(&table(present), &table(&[&point]), Some(root.join("notes")));
        let (only_point, only_below) = ([&*point], [&*point.join("other")]);
        let (mounted, missing, below) = (mounts(&only_point), mounts(&[]), mounts(&only_below));
        let names = ["disk", "disk/in/edges.tsv", "disk/*/*.tsv", "link", "folders", "files/*.tsv"];
        // The line is taken for a stale one until its mount has been seen.
        missing.sight_listed(&root);
        names.iter().for_each(|name| missing.check_input_on("", &input(name)).unwrap());
        mounted.sight_listed(&root);
        let container = Mounts { root: Some("other".into()), ..missing.clone() };
        let unlisted = Mounts { expected: Vec::new(), ..missing.clone() };
        for input in names.map(input) {
            assert!(outage(missing.check_input_on("", &input)).contains("or delete"), "{input:?}");
            for mounts in [&mounted, &container, &unlisted] {
                mounts.check_input_on("", &input).unwrap();
            }
            outage(mounted.clone().check_all_have_files(&input, &[]));
            mounted.clone().check_all_have_files(&input, &[point.to_str().unwrap()]).unwrap();
        }
        missing.check_input_on("", &input("files/*.csv")).unwrap();
        below.check_input_on("", &input("disk/other")).unwrap();
        fs::remove_file(missing.sighting_of(&point).unwrap()).unwrap();
        missing.check_input_on("", &input("disk")).unwrap();
    }

    #[test]
    #[should_panic(expected = "known bug: the old copy would be read")]
    fn an_old_copy_of_the_input_is_not_read_although_its_mount_has_never_been_sighted() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap();
        fs::write(point.join("edges.tsv"), "1 2").unwrap();
        let input = InputSpec { edges: point.to_str().unwrap().into(), ..InputSpec::default() };
        let outcome =
            Mounts::new(&table(&[]), &table(&[&point]), None).check_input_on("this machine", &input);
        assert!(outcome.is_err(), "known bug: the old copy would be read");
    }

    #[test]
    fn a_temporary_input_is_read_although_the_disk_for_temporary_files_is_missing() {
        let site = tempfile::tempdir().unwrap();
        let (root, point) = (site.path().canonicalize().unwrap(), env::temp_dir().canonicalize().unwrap());
        let missing = Mounts::new(&table(&[]), &table(&[&point]), Some(root.join("notes")));
        fs::create_dir(root.join("sightings")).unwrap();
        fs::write(missing.sighting_of(&point).unwrap(), "").unwrap();
        let input = InputSpec { edges: root.to_str().unwrap().into(), ..InputSpec::default() };
        missing.check_input_on("", &input).unwrap();
    }

    #[test]
    fn a_bare_mount_point_is_not_taken_for_an_outputs_disk() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap();
        let (folder, listed) = (outputs::open(point.to_str().unwrap()).unwrap(), table(&[&point]));
        outage(Mounts::new(&table(&[]), &listed, None).identify_on_its_disk(&folder, None).map(drop));
        Mounts::new(&listed, &listed, None).identify_on_its_disk(&folder, None).unwrap();
    }

    #[test]
    fn a_note_does_not_hold_up_a_new_store_on_another_mount_below_its_point() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap().join("disk");
        let open = |name| Store::open(point.join(name).to_str().unwrap()).unwrap();
        let mounts = |present: &Path| Mounts::new(&table(&[present]), "", Some(site.path().join("notes")));
        fs::create_dir_all(point.join("store")).unwrap();
        mounts(&point).note(&open("store")).unwrap();
        fs::rename(&point, site.path().join("away")).unwrap();
        fs::create_dir_all(point.join("data")).unwrap();
        mounts(&point.join("data")).check(&open("data/new")).unwrap();
        outage(mounts(&point.join("data")).check(&open("new")));
    }

    #[test]
    fn a_store_on_a_mount_below_a_missing_one_is_served() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap();
        let mounts = Mounts::new(&table(&[&point.join("data")]), &table(&[&point]), None);
        let store = |path: &str| Store::open(point.join(path).to_str().unwrap()).unwrap();
        mounts.check(&store("data/store")).unwrap();
        outage(mounts.check(&store("store")));
    }

    #[test]
    fn what_is_written_into_a_mount_point_counts_only_against_the_table_of_another_machine() {
        let site = tempfile::tempdir().unwrap();
        let point = site.path().canonicalize().unwrap();
        let store = Store::open(point.join("store").to_str().unwrap()).unwrap();
        let listed = table(&[&point]);
        let [container, chroot] = ["overlay / overlay rw 0 0", "proc /proc proc rw 0 0"];
        outage(Mounts::new(container, &listed, None).check(&store));
        store.make_private("").unwrap();
        fs::write(point.join("in use"), "").unwrap();
        for own in [&listed, &listed.replace("ext4", "auto"), &listed.replace("/dev/a", "#")] {
            outage(Mounts::new(&table(&[]), own, None).check(&store));
        }
        for mounted in [container, chroot] {
            Mounts::new(mounted, &listed, None).check(&store).unwrap();
        }
    }
}
