"""A stand-in for the kubelets, the name server and the provisioner of volumes.

It restarts no program, so one that exits by itself fails the check.
"""

import os
import threading
import time
from base64 import b64decode
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from control_plane import ApiError, ControlPlane, Object
from host import SCRATCH, wait_until
from sandbox import NAMES, Sandbox

PAUSE = 0.2
VOLUMES = SCRATCH / "volumes"
"""Has a folder for each namespace, and in that one for each claim. Any node can mount them."""


def _replace(path: Path, content: bytes, mode: int = 0o644, group: int = 0) -> None:
    draft = path.with_name(".draft")
    draft.write_bytes(content)
    draft.chmod(mode)
    os.chown(draft, 0, group)
    draft.replace(path)


class Kubelet:
    def __init__(self, api: ControlPlane) -> None:
        self._api = api
        self._pods: dict[str, Object] = {}
        self.sandboxes: dict[str, Sandbox] = {}
        """By the pod's UID."""
        self.isolates_new_pods = False
        NAMES.mkdir()
        threading.Thread(target=self._follow_cluster, daemon=True).start()

    def _follow_cluster(self) -> None:
        while True:
            with suppress(ApiError):
                self._provision_volumes()
                self._publish_names()
                earlier, scheduled = self._pods, "pods?fieldSelector=spec.nodeName!="
                self._pods = {pod["metadata"]["uid"]: pod for pod in self._api.items(scheduled)}
                for uid in self._pods.keys() - earlier.keys():
                    threading.Thread(target=self._run, args=[self._pods[uid]], daemon=True).start()
            time.sleep(PAUSE)

    def _provision_volumes(self) -> None:
        made = {it["metadata"]["name"] for it in self._api.items("persistentvolumes")}
        for claim in self._api.items("persistentvolumeclaims"):
            owner = {key: claim["metadata"][key] for key in ("namespace", "name", "uid")}
            if owner["uid"] in made:
                continue
            spec = {
                "claimRef": owner,
                "accessModes": claim["spec"]["accessModes"],
                "capacity": claim["spec"]["resources"]["requests"],
                "hostPath": {"path": str(VOLUMES / owner["namespace"] / owner["name"])},
            }
            volume = {"metadata": {"name": owner["uid"]}, "spec": spec}
            self._api.call("POST", "persistentvolumes", volume)

    def _publish_names(self) -> None:
        names = self._api.endpoints().items()
        lines = (f"{address} {name}\n" for name, addresses in names for address in addresses)
        _replace(NAMES / "hosts", "".join(lines).encode())

    def _prepare_volume(self, pod: Object, volume: Object) -> Path:
        def fetch(kind: str, name: str) -> Object:
            path = f"namespaces/{pod['metadata']['namespace']}/{kind}/{name}"
            wait_until(f"{path} exists", lambda: self._api.call("GET", path))
            return self._api.call("GET", path)

        group = pod["spec"]["securityContext"]["fsGroup"]
        folder = SCRATCH.joinpath("files", pod["metadata"]["uid"], volume["name"])
        if "emptyDir" in volume:
            folder.mkdir(parents=True)
            folder.chmod(0o777)
            return folder
        if source := volume.get("persistentVolumeClaim"):
            folder = VOLUMES.joinpath(pod["metadata"]["namespace"], source["claimName"])
            (folder / "lost+found").mkdir(0o700, parents=True, exist_ok=True)
            os.chown(folder, 0, group)
            folder.chmod(0o2775)
            return folder
        if source := volume.get("projected"):
            secrets = self._api.items(f"namespaces/{pod['metadata']['namespace']}/secrets")
            names = {it["metadata"]["name"] for it in secrets}
            files = {
                name: b64decode(text)
                for secret in (it["secret"] for it in source["sources"])
                if secret["name"] in names or not secret.get("optional")
                for name, text in fetch("secrets", secret["name"])["data"].items()
            }
        else:
            source = volume["configMap"]
            data = fetch("configmaps", source["name"])["data"]
            files = {name: text.encode() for name, text in data.items()}
        folder.mkdir(parents=True)
        for name, content in files.items():
            _replace(folder / name, content, source["defaultMode"], group)
        return folder

    def _run(self, pod: Object) -> None:
        uid = pod["metadata"]["uid"]
        path = f"namespaces/{pod['metadata']['namespace']}/pods/{pod['metadata']['name']}"
        volumes = {it["name"]: self._prepare_volume(pod, it) for it in pod["spec"]["volumes"]}
        sandbox = self.sandboxes[uid] = Sandbox(pod, volumes, self.isolates_new_pods)
        is_ready, reported = False, None
        while "deletionTimestamp" not in self._pods[uid]["metadata"]:
            if is_ready != reported:
                now = datetime.now(UTC).isoformat(timespec="seconds")
                conditions = [{"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}]
                status = {"phase": "Running", "podIP": sandbox.address, "conditions": conditions}
                with suppress(ApiError):
                    self._api.call("PATCH", f"{path}/status", {"status": status})
                    reported = is_ready
            time.sleep(PAUSE)
            is_ready, _ = sandbox.probe()
        while not sandbox.stop(self._pods[uid]["metadata"]["deletionGracePeriodSeconds"]):
            time.sleep(PAUSE)
        removal = {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
        wait_until(f"{path} is removed", lambda: self._api.call("DELETE", path, removal))
