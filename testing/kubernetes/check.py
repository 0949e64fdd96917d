"""Takes the Helm chart through a cluster's life. Run it with .ci/kubernetes."""

import os
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager

from control_plane import ApiError, ControlPlane
from host import CommandError, make_scratch, print_logs, run, wait_until
from kubelet import VOLUMES, Kubelet
from release import DEPLOY, KEEPERS, Release
from sandbox import make_image

FUNDS = 1_000_000
WATCH = 2
"""Seconds for which something that must not happen is given the chance."""
BACKUP = "/var/lib/twinrun/monday"


@contextmanager
def refused(cause: str) -> Iterator[None]:
    try:
        yield
    except (ApiError, CommandError) as error:
        if cause not in str(error):
            raise
    else:
        raise AssertionError(f"nothing was refused with {cause!r}")


class Life:
    def __init__(self) -> None:
        self.api = ControlPlane()
        self.kubelet = Kubelet(self.api)
        self.ledger = Release(self.api, self.kubelet, "ledger")
        self.payments = 0

    def pay(self) -> None:
        self.ledger.invoke("alice/transfer", f"pay-{self.payments}", {"to": "bob", "amount": 1})
        self.payments += 1

    def check_books(self) -> None:
        self.pay()
        expected = {"alice": FUNDS - self.payments, "bob": self.payments}

        def balances() -> dict[str, int]:
            return {it: self.ledger.request(it)["state"]["balance"] for it in expected}

        wait_until(f"the balances are {expected}", lambda: balances() == expected)

    @contextmanager
    def paying(self) -> Iterator[None]:
        def keep_paying() -> None:
            while not done.wait(0.1):
                self.pay()

        done, payer = threading.Event(), threading.Thread(target=keep_paying, daemon=True)
        payer.start()
        yield
        done.set()
        payer.join()
        self.check_books()

    def check_machines(self) -> None:
        """Twinrun knows each pod's node, and no two keepers or workers share one."""
        for group in ("keeper", "worker"):
            nodes = [pod["spec"]["nodeName"] for pod in self.ledger.pods(group).values()]
            assert len(set(nodes)) == len(nodes), nodes
        placed = {name: pod["spec"]["nodeName"] for name, pod in self.ledger.pods().items()}

        def listed() -> dict[str, str]:
            return {it["name"]: it["machine"] for it in self.ledger.twinrun("status")["nodes"]}

        wait_until(f"the status lists {placed}", lambda: listed() == placed)

    def check_held_back(self, release: Release, cause: str) -> None:
        release.await_keepers_running()
        keepers = release.sandboxes("keeper").values()
        wait_until(f"all say {cause!r}", lambda: all(cause in it.probe()[1] for it in keepers))

    def check_unfounded(self) -> None:
        self.ledger.await_keepers_running()
        time.sleep(WATCH)
        assert not any(it.probe()[0] for it in self.ledger.sandboxes("keeper").values())

    def active_build(self) -> str:
        builds = self.ledger.twinrun("build")["builds"]
        return str(next(it["id"] for it in builds if it["state"] == "active"))

    def bad_values_are_refused(self) -> None:
        run("helm", "lint", "--strict", DEPLOY / "chart", "--set=keepers.image=a,workers.image=b")
        for value, cause in [
            ("keepers.replicas=2", "minimum"),
            ("workers.replica=9", "replica"),
            ("workers.image=", "set workers.image"),
        ]:
            with refused(cause):
                self.ledger.deploy(value)

    def an_operator_founds_the_cluster_once(self) -> None:
        self.ledger.make_files()
        self.ledger.deploy()
        self.ledger.await_keepers_running()
        with refused("no keeper has an archive"):
            self.ledger.twinrun("found")
        self.ledger.twinrun("found", "--without-archive")
        self.ledger.await_rollout("keeper", "worker")
        with refused("already"):
            self.ledger.twinrun("found")
        self.ledger.invoke("alice/deposit", "funds", {"amount": FUNDS})
        self.check_books()
        self.check_machines()
        nodes = (pod["spec"]["nodeName"] for pod in self.ledger.pods("keeper").values())
        labels = [self.api.call("GET", f"nodes/{it}")["metadata"]["labels"] for it in nodes]
        assert len({it["topology.kubernetes.io/zone"] for it in labels}) == 3, labels

    def workers_scale_to_one_on_each_node_and_back(self) -> None:
        self.ledger.deploy("workers.replicas=5")
        self.ledger.await_rollout("worker")
        self.check_machines()
        files = self.ledger.sandboxes("worker")["worker-4"].execute("ls", "-R", "/etc", stdin="")
        assert [it for it in files.split() if it.endswith(".pem")] == ["node.pem", "ca.pem"]
        assert "keeper" not in files

        self.ledger.deploy("workers.replicas=6")
        sixth = ("get", "pod/twinrun-worker-5", "--output=jsonpath={.status.conditions}")
        wait_until("it finds no node", lambda: "anti-affinity" in self.ledger.kubectl(*sixth))

        with self.paying():
            self.ledger.deploy("workers.replicas=3")
            wait_until("three are left", lambda: len(self.ledger.pods("worker")) == 3)
        for name in ("worker-3", "worker-4"):
            self.ledger.twinrun("node", "remove", name)

    def a_restart_waits_until_the_last_keeper_votes(self) -> None:
        before = self.ledger.sandboxes("keeper")

        def restarted() -> list[str]:
            now = self.ledger.sandboxes("keeper")
            return [name for name in now if now[name].address != before[name].address]

        with self.paying():
            self.kubelet.isolates_new_pods = True
            self.ledger.kubectl("rollout", "restart", "statefulset/twinrun-keeper")
            wait_until("a keeper restarts", restarted)
            time.sleep(WATCH)
            with refused("disruption budget"):
                self.ledger.evict("keeper-0")
            assert list(self.ledger.sandboxes("keeper")) == KEEPERS
            assert restarted() == ["keeper-2"]
            self.kubelet.isolates_new_pods = False
            self.ledger.sandboxes("keeper")["keeper-2"].connect()
            self.ledger.await_rollout("keeper")
            assert restarted() == KEEPERS

    def a_volume_moves_to_another_node_by_itself(self) -> None:
        node = self.ledger.pods()["keeper-1"]["spec"]["nodeName"]
        before = self.ledger.sandboxes("keeper")["keeper-1"]
        with self.paying():
            self.ledger.kubectl("cordon", node)
            wait_until("the budget allows an eviction", lambda: self.ledger.evict("keeper-1"))
            wait_until("it runs", lambda: {*self.ledger.sandboxes("keeper-1").values()} - {before})
            self.ledger.await_rollout("keeper")
            self.ledger.kubectl("uncordon", node)
        assert self.ledger.pods()["keeper-1"]["spec"]["nodeName"] != node
        self.check_machines()

    def a_new_image_deploys_its_build(self) -> None:
        before = self.active_build()
        with self.paying():
            self.ledger.deploy("workers.image=two")
            self.ledger.await_rollout("worker")
        assert self.active_build() != before

    def a_reinstall_finds_its_volumes(self) -> None:
        self.ledger.uninstall(is_orderly=True)
        self.ledger.deploy()
        self.ledger.await_rollout("keeper", "worker")
        self.check_books()

    def new_pods_of_workers_shut_out_the_originals_of_moved_volumes(self) -> None:
        volumes = [VOLUMES / f"ledger/data-twinrun-{name}" for name in KEEPERS]

        def swap(aside: str, back: str) -> None:
            # Workers would wait for shards that are shut out.
            self.ledger.uninstall_with_workers()
            for volume in volumes:
                volume.rename(volume.with_suffix(aside))
                if not volume.with_suffix(back).exists():
                    run("cp", "--archive", volume.with_suffix(aside), volume.with_suffix(back))
                volume.with_suffix(back).rename(volume)
            self.ledger.deploy()
            self.ledger.await_keepers_running()

        def status() -> str:
            try:
                return str(self.ledger.twinrun("status"))
            except CommandError as error:
                return str(error)

        swap(".original", ".moved")
        self.check_held_back(self.ledger, "may be a copy")
        self.call_all_disks_moved()
        self.ledger.await_rollout("keeper", "worker")
        self.check_books()
        swap(".moved", ".original")
        wait_until("the originals are shut out", lambda: "went on without this disk" in status())
        swap(".original", ".moved")
        self.ledger.await_rollout("keeper", "worker")
        self.check_books()

    def call_all_disks_moved(self) -> None:
        def is_recovered() -> bool:
            try:
                self.ledger.twinrun("recover", "--accept-data-loss")
            except CommandError:
                return False
            return True

        self.ledger.twinrun("disk", "moved", *KEEPERS)
        wait_until("the moved disks are recovered", is_recovered)
        self.ledger.twinrun("retention", "--undated-keys", "accept")
        self.ledger.twinrun("service", "resume", "*")

    def copies_in_another_namespace_do_not_start(self) -> None:
        self.ledger.uninstall()
        # No copy looks more like the original than the original does.
        (VOLUMES / "staging").symlink_to("ledger")
        staging = Release(self.api, self.kubelet, "staging")
        staging.folder = self.ledger.folder
        staging.upload()
        staging.deploy("workers.replicas=0")
        self.check_held_back(staging, "it has a new address")
        staging.uninstall()

    def copies_in_another_cluster_wait_for_an_operator(self) -> None:
        self.api.become_another_cluster()
        self.ledger.deploy()
        self.check_held_back(self.ledger, "may be a copy")
        self.call_all_disks_moved()
        self.ledger.await_rollout("keeper", "worker")
        self.check_books()

    def lost_volumes_wait_for_a_restore(self) -> None:
        self.ledger.twinrun("backup", BACKUP)
        self.ledger.uninstall()
        lost = (VOLUMES / "ledger").rename(VOLUMES / "lost")
        self.ledger.deploy("workers.replicas=0")
        self.check_unfounded()
        self.ledger.uninstall()

        self.ledger = Release(self.api, self.kubelet, "restored")
        self.ledger.make_files()
        self.ledger.deploy("keepers.idle=true", "workers.replicas=0")
        self.ledger.await_keepers_running()
        for name, sandbox in self.ledger.sandboxes("keeper").items():
            volume = VOLUMES / f"restored/data-twinrun-{name}"
            run("cp", "--archive", lost / "data-twinrun-keeper-0/monday", volume)
            flags = "--data-dir $TWINRUN_DATA_DIR --credentials $TWINRUN_CREDENTIALS"
            restore = f"twinrun restore {BACKUP} --replaces {flags} --config $TWINRUN_CONFIG"
            sandbox.execute("sh", "-c", restore, stdin="")
            # A restore from an archive also needs a temporary folder.
            sandbox.execute("sh", "-c", 'rmdir "$(mktemp --directory)"', stdin="")
            keys = "grep --recursive --files-with-matches 'PRIVATE KEY' /etc/twinrun"
            sandbox.execute("sh", "-c", f'test "$({keys})" = $TWINRUN_CREDENTIALS', stdin="")
        self.ledger.deploy("keepers.idle=false")
        # kubectl can wait for ever for a pod that comes back at once under the same name.
        keepers = "--selector=app.kubernetes.io/component=keeper"
        self.ledger.kubectl("delete", "pods", keepers, "--wait=false")
        self.ledger.await_rollout("keeper")

    def a_further_pool_serves(self) -> None:
        self.ledger.init("worker", "next-0", "next-1", "next-2")
        self.ledger.deploy("pools.next.replicas=3", "pools.next.image=two")
        self.ledger.await_rollout("next")
        self.ledger.twinrun("retention", "--undated-keys", "accept")
        self.check_books()

    def six_hundred_workers_fit_while_the_authority_is_replaced(self) -> None:
        self.ledger.init("worker", *(f"next-{number}" for number in range(3, 600)))
        self.ledger.init("authority", "add")
        last = '--patch={"spec": {"ordinals": {"start": 597}}}'
        self.ledger.kubectl("patch", "statefulset", "twinrun-next", last)
        wait_until("the last one joins", lambda: "next-599" in str(self.ledger.twinrun("status")))

    def old_versions_pause_between_restarts_by_the_probe(self) -> None:
        for version, is_delayed in [("1.33.5", True), ("1.34.1", False)]:
            values = "--set=keepers.image=a,workers.image=b"
            text = run("helm", "template", DEPLOY / "chart", values, f"--kube-version={version}")
            assert ("initialDelaySeconds: 30" in text) == is_delayed, version


def fail(error: BaseException | None) -> None:
    print_logs()
    traceback.print_exception(error)
    os._exit(1)


def main() -> None:
    began = time.monotonic()
    make_image("one")
    make_image("two")
    life = Life()
    for step in (
        life.bad_values_are_refused,
        life.an_operator_founds_the_cluster_once,
        life.workers_scale_to_one_on_each_node_and_back,
        life.a_restart_waits_until_the_last_keeper_votes,
        life.a_volume_moves_to_another_node_by_itself,
        life.a_new_image_deploys_its_build,
        life.a_reinstall_finds_its_volumes,
        life.new_pods_of_workers_shut_out_the_originals_of_moved_volumes,
        life.copies_in_another_namespace_do_not_start,
        life.copies_in_another_cluster_wait_for_an_operator,
        life.lost_volumes_wait_for_a_restore,
        life.a_further_pool_serves,
        life.six_hundred_workers_fit_while_the_authority_is_replaced,
        life.old_versions_pause_between_restarts_by_the_probe,
    ):
        step()
        print(f"{time.monotonic() - began:3.0f} s: {step.__name__.replace('_', ' ')}")
    print(f"All {life.payments} payments are in the books.")


if __name__ == "__main__":
    assert os.getpid() == 1, "run .ci/kubernetes, as this changes mounts and the network"
    make_scratch()
    threading.excepthook = lambda failure: fail(failure.exc_value)
    try:
        main()
    except Exception as error:
        fail(error)
