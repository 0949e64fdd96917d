//! The Helm chart's pods. These read the templates as text, so that they need no Helm.

const SHARED: &str = include_str!("../../../../deploy/chart/templates/_group.tpl");
const KEEPERS: &str = include_str!("../../../../deploy/chart/templates/keepers.yaml");

/// A restore from an archive works in a temporary folder.
#[test]
fn a_keepers_pod_has_a_temporary_folder_for_a_restore() {
    let has = |text| SHARED.contains(text) || KEEPERS.contains(text);
    assert!(has("readOnlyRootFilesystem: true"));
    assert!(has("name: TMPDIR") || has("mountPath: /tmp"), "no temporary folder can be written");
}

#[test]
fn a_pod_is_given_only_its_own_credentials() {
    let has_whole_secret = SHARED.contains("secret: {secretName: {{ .release }}-{{ .name }},");
    let mut mounts = SHARED.lines().filter(|line| line.contains("name: credentials, mountPath"));
    let mounts_all = mounts.any(|line| !line.contains("subPath"));
    assert!(!(has_whole_secret && mounts_all), "a pod can read its whole pool's keys");
}
