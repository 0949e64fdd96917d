# A Helm chart

A platform team's trial stopped for want of an image and a chart. The usual recipe for a replicated store breaks Twinrun's rules: pods look like separate machines, a hook founds the cluster, and a
snapshot of every volume starts a twin. No container engine was at hand, so the chart is checked on a real control plane with a stand-in for the kubelet. Options with no figures were rejected by reasoning alone.

## Workers' credentials

| Option | Verdict |
| --- | --- |
| A Deployment whose pods sign their own certificates | Every worker could read the authority's key, and so become a keeper. |
| One certificate for a pool, with names that workers choose | A node's ID comes from its certificate, so the handshake and revocation would change. Each restart would also leave a dead name behind, and new names do not deploy a build. |
| cert-manager | A dependency, which holds the authority's key and bypasses the register. |
| A StatefulSet, and one secret with credentials for each ordinal | Chosen. `twinrun init --workers 100` existed. A file has 1,707 bytes, so a secret's 1 MiB holds 600. |

The only change to the program is `twinrun init --host`, as the keepers' certificates must name the service.

Scaling down is the weak side. After going from 13 workers to 7, a new image restarted all 7, and the old build stayed active on its 6 dead names. No worker was usable until `node remove`.
Silence must not deploy a build, and a worker cannot tell a scale-down from a restart. A hook could remove the names, but only with an admin token stored in Kubernetes. So the manual asks for the command.
A [fix](../bugs/upgrades/gone-workers-keep-their-build.md) that let the restarted workers take over without it was undone.

## Founding

A job that founds would run again at a reinstall or a GitOps sync, which is just what follows the loss of a namespace. It would serve an empty ledger under the old credentials.
An init container that restores has the same fault. So an operator does both through `kubectl exec`, and the token comes on standard input.

## Copies

Many network volumes have no serial number, and need a `--machine-id-file` that changes with a copy and not with a move.

| File | Verdict |
| --- | --- |
| The pod's MAC address, or the node's ID | Each full stop, or each that moves two pods, would need an operator. |
| The namespace's UID, looked up by Helm | Backup tools copy the ConfigMap that holds it, and `helm template` looks nothing up. |
| `kube-root-ca.crt` | Chosen. Kubernetes writes it into every namespace itself. |

The advertised name has the pod's own namespace, so a copy in another one has a new address, and waits too. The check starts both kinds on the very same folders, which no copy can resemble more.

## Restarts

`OrderedReady` cannot start a cluster, as no keeper is ready alone. With `Parallel`, an update still waited for a restarted keeper that was cut off, and heeded `minReadySeconds`: 41 s for three keepers at 12 s each.

It does not wait for a keeper that was down before. With keeper-0 cut off, it restarted the other two in turn, and the books stayed right. A `preStop` hook that waits for the peers
is bounded by the grace period, and would hold up every full stop, so there is none.

Pods took 90 s to go when `helm uninstall` stopped workers and keepers together, as workers wait for keepers to take their claims back. The manual stops workers first.

## The image

It copies a built program. A build stage would not reach the SDK of a project that takes it by path, and would give another executable, and so another build, than the one that was tested.

## The check

It took 144 s on three busy cores with seven workers and orderly full stops. It takes 85 s with three workers, and keepers that are killed after a second. It caught each of five planted mistakes:
the pod's name as its machine, a budget of two, no readiness probe, no advertised name and no `--machine-id-file`.

In 2 of 6 runs on an overloaded host, `kubectl delete` never returned, although the pods had been replaced and their keepers served. The check and the manual now give it `--wait=false`.
That matches [a bug of kubectl](https://github.com/kubernetes/kubernetes/pull/135563), which was fixed after the 1.34 that the check uses. It looks at a pod, and then starts to watch it by name.
If a StatefulSet has made a new pod of that name between the two, it waits for the new one to be deleted. We read the fix, and did not force the race.

The reinstall lets its keepers stop in order, which takes 10 s more. The other stops kill them.
