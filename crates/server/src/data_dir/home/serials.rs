//! Finds the serial numbers of the devices under a folder. Any user may read them in sysfs.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};
use twinrun_files::{Result, if_present, list};

/// Where NVMe, SCSI, virtio and other disks give their identity. Only the first that exists counts,
/// as the last may be that of a controller with several volumes.
const ATTRIBUTES: [&str; 4] = ["wwid", "device/wwid", "serial", "device/serial"];

/// Empty for a file system that names no block device, such as NFS, ZFS, Btrfs or an overlay.
pub fn under(folder: &Metadata) -> Result<BTreeSet<String>> {
    let device = format!("/sys/dev/block/{}:{}", major(folder.dev()), minor(folder.dev()));
    of_device(Path::new(&device))
}

fn of_device(device: &Path) -> Result<BTreeSet<String>> {
    let attribute = |name: &str| read_attribute(&device.join(name));
    if attribute("partition")?.is_some() {
        return of_device(&device.join(".."));
    }
    if let Some(serial) = ATTRIBUTES.into_iter().find_map(|name| attribute(name).transpose()) {
        return Ok([serial?].into());
    }
    if let Some(image) = attribute("loop/backing_file")?.and_then(|it| fs::metadata(it).ok()) {
        let born = super::birth_time(&image).unwrap_or_default();
        return Ok([format!("file {} {}", image.ino(), born.as_nanos())].into());
    }
    // A snapshot by LVM lies on the same devices as its origin, and has another UUID. The UUID alone
    // will not do, as it is stored on those devices, and so is copied with them.
    let volume = attribute("dm/uuid")?.filter(|it| it.starts_with("LVM-")).unwrap_or_default();
    let mut serials = BTreeSet::new();
    for part in unless_hidden(list(&device.join("slaves")))? {
        serials.extend(of_device(&part)?.iter().map(|serial| format!("{volume}{serial}")));
    }
    Ok(serials)
}

fn read_attribute(path: &Path) -> Result<Option<String>> {
    let Some(mut file) = unless_hidden(if_present(path, File::open))? else { return Ok(None) };
    let mut bytes = Vec::new();
    // A driver fails the read of an attribute that its device lacks.
    let text = file.read_to_end(&mut bytes).ok().map(|_| String::from_utf8_lossy(&bytes));
    Ok(text.map(|it| it.trim().to_owned()).filter(|it| !it.is_empty()))
}

/// A sandbox may close sysfs for good, and the keeper then reports that it has no serial number. Any
/// other error may pass, as a lack of descriptors does, and must not erase the recorded numbers.
fn unless_hidden<T: Default>(read: Result<T>) -> Result<T> {
    match read {
        Err(error) if error.cause.kind() == ErrorKind::PermissionDenied => Ok(T::default()),
        read => read,
    }
}

#[test]
fn a_volume_has_the_serial_numbers_of_the_disks_under_it_whatever_their_names() {
    let sysfs = tempfile::tempdir().unwrap();
    let path = |name: &str| {
        let path = sysfs.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    };
    for (name, text) in [
        ("nvme0n1/wwid", "eui.1\n"),
        ("nvme0n1/device/serial", "controller\n"),
        ("nvme0n1/nvme0n1p1/partition", "1\n"),
        ("sda/device/wwid", "naa.2\n"),
        ("vda/serial", ""),
        ("dm-0/dm/uuid", "LVM-a\n"),
    ] {
        fs::write(path(name), text).unwrap();
    }
    for (link, target) in [
        ("md0/slaves/p1", "nvme0n1/nvme0n1p1"),
        ("md0/slaves/sda", "sda"),
        ("dm-0/slaves/a", "sda"),
    ] {
        std::os::unix::fs::symlink(path(target), path(link)).unwrap();
    }
    let serials = |device| Vec::from_iter(of_device(&path(device)).unwrap());
    assert_eq!(serials("md0"), ["eui.1", "naa.2"]);
    assert_eq!(serials("dm-0"), ["LVM-anaa.2"]);
    assert!(serials("vda").is_empty() && serials("absent").is_empty());
    std::os::unix::fs::symlink("wwid", path("vda/wwid")).unwrap();
    assert!(of_device(&path("vda")).is_err(), "a failed open passes for a missing number");
}
