//! How much memory this process may use.

use std::fs;
use std::path::Path;

/// The machine's memory, or the lowest limit of any control group that the process is in.
pub fn limit() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().filter_map(|line| limit_of(line, Path::new("/sys/fs/cgroup")));
    limits.fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

/// `line` is such as `0::/system.slice/twinrun.service`, or `4:memory:/a/b` in the first version.
fn limit_of(line: &str, root: &Path) -> Option<u64> {
    let (controller, group) = line.split_once(':')?.1.split_once(":/")?;
    let file = match controller {
        "" => "memory.max",
        "memory" => "memory.limit_in_bytes",
        _ => return None,
    };
    let read = |group| fs::read_to_string(root.join(controller).join(group).join(file)).ok();
    Path::new(group).ancestors().filter_map(|group| read(group)?.trim().parse().ok()).min()
}

#[test]
fn the_lowest_limit_of_a_group_and_its_parents_counts() {
    let root = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("a/b/memory.max", "max\n"),
        ("a/memory.max", "700\n"),
        ("memory.max", "900\n"),
        ("memory/memory.limit_in_bytes", "500\n"),
    ] {
        let file = root.path().join(file);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, limit).unwrap();
    }
    let lines = ["0::/a/b", "0::/", "4:memory:/not/mounted", "3:cpu:/a"];
    assert_eq!(lines.map(|it| limit_of(it, root.path())), [Some(700), Some(900), Some(500), None]);
}
