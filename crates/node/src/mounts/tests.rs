use std::os::unix::fs::symlink;
use std::time::Duration;
use std::{env, fs};

use tempfile::TempDir;

use super::*;

/// A folder that plays a machine's root. Points and URLs are named from it.
struct Machine {
    root: PathBuf,
    _folder: TempDir,
}

impl Machine {
    fn new(folders: &[&str], links: &[(&str, &str)]) -> Machine {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        folders.iter().for_each(|it| fs::create_dir_all(root.join(it)).unwrap());
        links.iter().for_each(|(link, target)| symlink(target, root.join(link)).unwrap());
        Machine { root, _folder: folder }
    }

    fn url(&self, name: &str) -> String {
        format!("{}/{name}", self.root.display())
    }

    /// Each of `listed` is a point, with the rest of its line if that is not the usual.
    fn fstab(&self, listed: &[&str], mounted: &[&str]) -> MissingDisks {
        let line =
            |it: &&str| format!("nas:/x {}{}\n", self.url(it), if it.contains(' ') { "" } else { " nfs rw" });
        let table =
            format!("# a /b c d\n/dev/a / ext4 rw 0 0\n{}", String::from_iter(listed.iter().map(line)));
        let mounted = mounted.iter().map(|it| self.root.join(it)).chain(["/proc".into()]);
        MissingDisks::new(&table, mounted.collect(), |point| real_url(point).ok())
    }

    fn check_folder(&self, fstab: &MissingDisks, name: &str) -> Result<(), String> {
        fstab.check("store", &Reach::of_folder(&self.url(name)))
    }

    /// Checks the name as the edges and as the vertices, which must come out alike.
    fn check_input(&self, fstab: &MissingDisks, name: &str) -> Result<(), String> {
        let (edges, vertices) = ("s3://graphs/d*".into(), Some(self.url(name)));
        let outcome = check_input(fstab, &InputSpec { edges: self.url(name), ..InputSpec::default() });
        assert_eq!(check_input(fstab, &InputSpec { edges, vertices, ..InputSpec::default() }), outcome);
        outcome
    }
}

#[test]
fn a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there() {
    let machine = Machine::new(&["my disk/store/log"], &[("alias", "my disk"), ("my disk/away", "..")]);
    let [missing, mounted] = [&[][..], &["my disk"]].map(|it| machine.fstab(&[r"my\040disk"], it));
    for name in ["my disk", "my disk/store", "my disk/new/ranks", "alias/store", "my disk/away/store"] {
        let refusal = machine.check_folder(&missing, name).unwrap_err();
        assert!(["line 3 of /etc/fstab", "my disk,", "--ignore-fstab"].iter().all(|it| refusal.contains(it)));
        machine.check_folder(&mounted, name).unwrap();
    }
    machine.check_folder(&missing, "my disk-2/store").and(machine.check_folder(&missing, "")).unwrap();
    missing.check("store", &Reach::of_folder("s3://my disk/store")).unwrap();
}

#[test]
fn a_line_of_cloud_init_counts_only_while_its_folder_is_empty_and_a_noauto_line_never() {
    let machine = Machine::new(&["empty", "used/data"], &[]);
    for (options, counts) in [
        ("defaults,nofail,comment=cloudconfig", [true, false]),
        ("defaults,nofail", [true, true]),
        ("", [true, true]),
        ("ro,noauto", [false, false]),
    ] {
        let is_refused = |point: &str| {
            let fstab = machine.fstab(&[&format!("{point} auto {options}")], &[]);
            machine.check_folder(&fstab, &format!("{point}/data/out")).is_err()
        };
        assert_eq!(["empty", "used"].map(is_refused), counts, "{options}");
    }
}

#[test]
fn a_line_of_the_table_counts_although_its_link_lies_on_another_servers_mount() {
    let links = [("above", "./real"), ("at", "real/disk"), ("other/link", "../at"), ("loop", "loop")];
    let machine = Machine::new(&["real/disk", "other"], &links);
    for point in ["above/disk", "at", "other/link/"] {
        let check = |mounted| machine.check_folder(&machine.fstab(&[point], mounted), "real/disk/ranks");
        assert!(check(&["other"]).is_err(), "{point}");
        check(&["other", "real/disk"]).unwrap();
    }
    machine.check_folder(&machine.fstab(&["loop"], &[]), "real/disk/ranks").unwrap();
}

#[test]
fn a_point_whose_links_hang_keeps_no_other_line_from_counting() {
    let resolve = |point: &str| {
        if point == "/hung/link" {
            std::thread::sleep(Duration::MAX);
        }
        Some("/results".to_owned())
    };
    let fstab = MissingDisks::new("a /hung/link nfs\nb /link nfs", vec!["/".into()], resolve);
    assert!(fstab.check("output", &Reach::of_folder("/results/ranks")).unwrap_err().contains("line 2"));
}

#[test]
fn no_input_is_listed_while_a_disk_that_it_reaches_into_is_missing() {
    let links =
        [("link", "in"), ("farm/d1", "../in/d1/disk"), ("deep/a/b", "../../farm"), ("deep/a/loop", ".")];
    let machine = Machine::new(&["in/d1/disk", "farm", "deep/a"], &links);
    let [missing, mounted] = [&[][..], &["in/d1/disk"]].map(|it| machine.fstab(&["in/d1/disk"], it));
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
        assert!(machine.check_input(&missing, name).is_err_and(|it| it.contains("in/d1/disk,")), "{name}");
        assert_eq!(machine.check_input(&mounted, name), Ok(()), "{name}");
    }
    for name in
        ["in/d0", "in/*.tsv", "in/d*/*.tsv", "in/e*/**", "farm/*.tsv", "deep/*/c/*/*.tsv", "in/{d1", "i"]
    {
        assert_eq!(machine.check_input(&missing, name), Ok(()), "{name}");
    }
}

#[test]
fn an_input_behind_a_link_is_read_if_its_disk_is_mounted_and_is_listed_through_another_link() {
    let links = [("big/in/d1", "../disks/d1"), ("graph", "big/in"), ("farm/a", "../big/in")];
    let machine = Machine::new(&["big/in", "big/disks/d1", "farm"], &links);
    for name in ["big/in", "graph", "graph/*/*.tsv", "farm"] {
        let check = |mounted| machine.check_input(&machine.fstab(&["big", "big/in/d1"], mounted), name);
        assert_eq!(check(&["big", "big/disks/d1"]), Ok(()), "{name}");
        assert!(check(&["big"]).is_err(), "{name}");
    }
}

#[test]
fn an_old_copy_of_the_input_that_a_missing_mount_uncovers_is_not_read() {
    let links =
        [("link", "disk/in"), ("folders/a/b", "../../disk/in"), ("files/a.tsv", "../disk/in/edges.tsv")];
    let machine = Machine::new(&["disk/in", "folders/a", "files"], &links);
    fs::write(machine.root.join("disk/in/edges.tsv"), "1 2").unwrap();
    let [missing, mounted] = [&[][..], &["disk"]].map(|it| machine.fstab(&["disk"], it));
    for name in ["disk", "disk/in/edges.tsv", "disk/*/*.tsv", "link", "folders", "files/*.tsv"] {
        assert!(machine.check_input(&missing, name).is_err(), "{name}");
        machine.check_input(&mounted, name).unwrap();
    }
    machine.check_input(&missing, "files/*.csv").unwrap();
}

#[test]
fn a_temporary_input_is_read_although_the_disk_for_temporary_files_is_missing() {
    let (machine, point) = (Machine::new(&[], &[]), env::temp_dir().canonicalize().unwrap());
    let fstab = MissingDisks::new(&format!("tmpfs {} tmpfs", point.display()), vec!["/".into()], |_| None);
    machine.check_input(&fstab, "edges.parquet").and(machine.check_folder(&fstab, "store")).unwrap();
}

#[test]
fn a_store_on_a_mount_below_a_missing_one_is_served() {
    let machine = Machine::new(&[], &[]);
    let fstab = machine.fstab(&["disk"], &["disk/data"]);
    machine.check_folder(&fstab, "disk/data/store").and(machine.check_input(&fstab, "disk/data")).unwrap();
    assert!(machine.check_folder(&fstab, "disk/store").is_err());
}
