//! Raises the cluster's version.

use twinrun_proto::version::Version;
use twinrun_proto::view::View;

/// How many nodes a refusal names.
const NAMED: usize = 5;

/// A node that is down counts too: it could not come back afterwards.
pub fn finish(view: &mut View, version: Version) -> Result<(), String> {
    if version < view.protocol {
        return Err(format!("the cluster is at version {}, and never goes back", view.protocol));
    }
    let behind = view.nodes.values().filter(|node| !node.versions.includes(version));
    let behind: Vec<&str> = behind.map(|node| node.name.as_str()).collect();
    if !behind.is_empty() {
        let (count, first) = (behind.len(), behind[..behind.len().min(NAMED)].join(", "));
        return Err(format!(
            "version {version} is not spoken by {count} of the nodes, such as {first}: upgrade \
             them, or remove those that are gone"
        ));
    }
    view.protocol = version;
    Ok(())
}
