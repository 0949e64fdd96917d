"""A stand-in for a container runtime.

It runs a pod's program as the pod's user, with its variables and volumes, a read-only root and an
address that no pod has had before. The host's /usr takes the place of the base image.
"""

import http.client
import itertools
import os
import re
import shutil
import ssl
import subprocess
import time
from contextlib import closing
from ipaddress import IPv4Address
from pathlib import Path

from control_plane import ADDRESS, BRIDGE, Object
from host import PATIENCE, SCRATCH, output_of, run, start

IMAGES = SCRATCH / "images"
NAMES = SCRATCH / "names"
"""Holds the `hosts` file of every pod."""

_numbers = itertools.count(1)
# A kubelet's probes verify no certificate.
_PROBE_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
_PROBE_TLS.check_hostname = False
_PROBE_TLS.verify_mode = ssl.CERT_NONE


def make_image(tag: str) -> None:
    """Lays out /usr/local/bin as the Containerfile does. Each tag is another build."""
    folder = IMAGES / tag
    folder.mkdir(parents=True)
    program = shutil.which("twinrun")
    assert program, "build twinrun first"
    with open(shutil.copy(program, folder), "ab") as copy:
        copy.write(tag.encode())
    (folder / "twinrun").chmod(0o755)
    (folder / "entrypoint").symlink_to("twinrun")


def _field(pod: Object, path: str) -> str:
    if label := re.fullmatch(r"metadata\.labels\['(.+)'\]", path):
        return str(pod["metadata"]["labels"].get(label[1], ""))
    part, name = path.split(".")
    return str(pod[part][name])


def _expand(text: str, variables: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], text)


def _variables(pod: Object, container: Object) -> dict[str, str]:
    known = {"PATH": "/usr/local/bin:/usr/bin:/bin"}
    for variable in container["env"]:
        if "valueFrom" in variable:
            value = _field(pod, variable["valueFrom"]["fieldRef"]["fieldPath"])
        else:
            value = _expand(variable["value"], known)
        known[variable["name"]] = value
    return known


class Sandbox:
    def __init__(self, pod: Object, volumes: dict[str, Path], is_isolated: bool) -> None:
        """An isolated pod answers probes, and has no route to other pods until `connect`."""
        number = next(_numbers)
        self.address = str(IPv4Address(ADDRESS) + number)
        self._link = f"pod{number}"
        self._root = SCRATCH / "roots" / self._link
        (self._container,) = pod["spec"]["containers"]
        self._told_to_stop: float | None = None
        self._make_network()
        if not is_isolated:
            self.connect()
        variables = _variables(pod, self._container)
        self._make_root(volumes, variables)

        user = pod["spec"]["securityContext"]
        self._user = user["runAsUser"]
        self._enter = (
            *("nsenter", f"--net=/run/netns/{self._link}", "chroot", str(self._root), "setpriv"),
            *(f"--reuid={self._user}", f"--regid={user['runAsGroup']}"),
            *(f"--groups={user['fsGroup']}", "--no-new-privs", "--bounding-set=-all"),
            *("env", "--ignore-environment", *map("=".join, variables.items())),
        )
        command = self._container.get("command", ["entrypoint"]) + self._container.get("args", [])
        log_name = f"{pod['metadata']['namespace']}.{pod['metadata']['name']}"
        self._process = start(log_name, *self._enter, *command)

    def _make_network(self) -> None:
        link = self._link
        run("ip", "netns", "add", link)
        run("ip", "link", "add", link, "type", "veth", "peer", "eth0", "netns", link)
        run("ip", "link", "set", link, "up", "master", BRIDGE)
        run("ip", "-netns", link, "address", "add", self.address, "peer", ADDRESS, "dev", "eth0")
        for device in ("lo", "eth0"):
            run("ip", "-netns", link, "link", "set", device, "up")

    def connect(self) -> None:
        run("ip", "-netns", self._link, "route", "add", "default", "dev", "eth0")

    def _make_root(self, volumes: dict[str, Path], variables: dict[str, str]) -> None:
        shared = ("/usr", "/bin", "/lib", "/lib64", "/dev", "/proc", "/sys", str(NAMES))
        mounts = [(Path(path), path, "ro") for path in shared if Path(path).exists()]
        mounts.append((IMAGES / self._container["image"], "/usr/local/bin", "ro"))
        for it in self._container["volumeMounts"]:
            mode = "ro" if it.get("readOnly") else "rw"
            part = _expand(it.get("subPathExpr", ""), variables)
            mounts.append((volumes[it["name"]] / part, it["mountPath"], mode))
        for source, path, _ in mounts:
            target = Path(f"{self._root}{path}")
            target.parent.mkdir(parents=True, exist_ok=True)
            (target.mkdir if source.is_dir() else target.touch)()
        (self._root / "etc/hosts").symlink_to(NAMES / "hosts")
        (self._root / "etc/nsswitch.conf").write_text("hosts: files\n")
        for source, path, mode in [(self._root, "", "ro"), *mounts]:
            run("mount", "--bind", "--options", mode, source, f"{self._root}{path}")

    def probe(self) -> tuple[bool, str]:
        """Whether the pod is ready, and what it answered."""
        if "readinessProbe" not in self._container:
            return True, ""
        get = self._container["readinessProbe"]["httpGet"]
        timeout = self._container["readinessProbe"]["timeoutSeconds"]
        place = (self.address, get["port"])
        link = (
            http.client.HTTPSConnection(*place, timeout=timeout, context=_PROBE_TLS)
            if get["scheme"] == "HTTPS"
            else http.client.HTTPConnection(*place, timeout=timeout)
        )
        try:
            with closing(link):
                link.request("GET", get["path"])
                response = link.getresponse()
                return response.status < 400, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return False, str(error)

    def execute(self, *command: str, stdin: str) -> str:
        """What `kubectl exec -i` does. A runtime gives the pipe to the container's user."""
        reader, writer = os.pipe()
        os.fchown(reader, self._user, -1)
        with open(writer, "w") as pipe:
            pipe.write(stdin)
        with open(reader) as pipe:
            words = (*self._enter, *command)
            return output_of(
                subprocess.run(words, stdin=pipe, capture_output=True, text=True, timeout=PATIENCE)
            )

    def stop(self, grace: int) -> bool:
        """Call it until it returns True."""
        if self._told_to_stop is None:
            self._told_to_stop = time.monotonic()
            self._process.terminate()
        elif time.monotonic() > self._told_to_stop + grace:
            self._process.kill()
        if self._process.poll() is None:
            return False
        run("ip", "link", "delete", self._link)
        return True
